# A restore left out texts that had fitted before

Status: fixed

**How it showed.** A shelter that was 72% full got 422 of 2,820 reports back without their text, and `take` exited 0. An independent test of the operator's commands found it.

**Cause.** Spare copies must leave 40% of the disk free, and `take` did not count a lack of room as a failure.

**Fix.** A device's own backup may fill it as far as its own writes may. Other drives have the same limit as a vehicle's delivery. `take` exits 1 if it leaves anything out, and says what.

**Test.** `a_restore_brings_back_all_that_fitted` and `a_take_that_has_no_room_fails` in `crates/cli/tests/cli/backups.rs`.
