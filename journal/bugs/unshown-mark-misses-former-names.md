# A mark that was held back, or still on its phone, missed former names

Status: fixed

**How it showed.** An independent test of the clients marked a renamed sighting on a phone. Until the write was shown, kiosks and an export gave another sighting under her former name.

**Cause.** Only marks in the index read the rows of former names.

**Fix.** A held-back mark reads them too. A phone adds the names in its own unsent writes. If only the hub could know an earlier name, the phone says that it may lack a mark until the hub has the write.

**Cost.** After it marks a guest or a renamed entry, a phone's kiosk and exports are closed until its hub has the write.

**Test.** `a_mark_that_the_hub_lacks_covers_former_names_or_raises_a_doubt` in `crates/replica/src/client/marks.rs`, and `a_mark_that_is_held_back_covers_a_former_name` in `crates/lab/tests/lab/carrying_on.rs`.
