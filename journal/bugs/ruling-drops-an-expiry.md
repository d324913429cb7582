# An expiry that was written again no longer hid its record

Status: fixed

**How it showed.** In an independent test of rulings, a phone's expiry on its own sighting was held back, and a shelter wrote it again. The kiosk went on giving the place.

**Cause.** An expiry counts from a shelter or from the record's creator, and the stand-in was taken for neither's.

**Fix.** A value says which update it `stands_for`, if a shelter or that update's own device wrote it again, and the desk goes by that update's device.

**Test.** `a_mark_is_listed_while_its_write_is_held_back_and_its_stand_in_names_the_original` in `crates/lab/tests/lab/carrying_on.rs`, and `an_expiry_that_was_written_again_counts_if_the_records_creator_first_wrote_it` in `crates/desk/src/entry.rs`.
