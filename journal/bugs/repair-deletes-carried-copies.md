# A repair deleted intact last copies, and reported no loss

Status: fixed

**How it showed.** Independent tests of custody and of damage found it three ways. A repair deleted a truck's write in transit, a phone's second copy of a lost neighbour's sighting, and the last copy of a text that a shelter had fetched from another district.

**Cause.** All three are in `Table::Answers`, which a repair treated as something that could be fetched again.

**Fix.** A repair keeps that table's intact rows. The test demands the same of the table of every kind of copy in [the inventory](drive-leaves-out-carried-copies.md). A second copy or a fetched text whose key is destroyed is still lost with it.

**Cost.** A repair copies one more table. That was not measured.

**Test.** `a_repair_keeps_every_kind_of_copy` in `crates/replica/src/inventory/tests.rs`, and `a_repair_forgets_neither_a_fetch_nor_the_text_that_it_brought` in `crates/replica/src/repair/kept_tests.rs`.
