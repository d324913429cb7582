# One camp's sheet overwrote the stock and guests of another

Status: fixed

**How it showed.** South imported a sheet for its "School", and changed the count and the roster of North's. It was
found by an independent check of the promises.

**Cause.** A place was matched by name across the whole valley.

**Fix.** A name matches only records that were made in the same camp. A row that another camp has imported exactly is
still already here, with a remark.

**Cost.** Changing another camp's records now takes an export of them, with its ids.

**Test.** `a_place_of_the_same_name_in_another_camp_is_left_alone_and_the_same_file_adds_nothing_there` in
`crates/lab/tests/desk/sheets.rs`.
