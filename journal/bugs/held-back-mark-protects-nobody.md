# A mark that was held back protected nobody

Status: fixed

**How it showed.** An independent tester found it by reading the code. A shelter had a write with "do not disclose" on its disk, waiting for earlier news, and its kiosk went on giving the person's place.

**Cause.** The list of marks came from the index, which has only what can be shown.

**Fix.** The list also has the entries that held-back writes mark, and those that are linked to them. The desk withholds them, and shows nothing of the write.

**Cost.** A reply of marks has one more list, on links and in the API, where staff can read the names in it. Such a mark cannot be lifted until its write is shown or written again. With over 256 KB of them, the kiosk shuts.

**Test.** `a_mark_is_listed_while_its_write_is_held_back_and_its_stand_in_names_the_original` in `crates/lab/tests/lab/carrying_on.rs`, and `a_mark_that_is_held_back_counts_though_its_record_shows_none` in `crates/desk/src/privacy.rs`.
