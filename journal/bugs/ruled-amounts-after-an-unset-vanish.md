# A count of zero vanished when its amounts were written again

Status: fixed

**How it showed.** A phone unset a count, added 5 and took 5 off, and read 0. A shelter wrote the three edits again, and had no such field. It was a lead from a reading of the merge, and was reproduced in the simulator.

**Cause.** An amount [names the removal that it follows](count-vanishes-at-zero.md), but a stand-in carries its amounts in markers, which name none.

**Fix.** Such a stand-in also adds zero, which names the removal, or the stand-in for it, as any amount does. That goes for a ruling and for carrying on. The merge is unchanged.

**Test.** `amounts_that_follow_an_unset_and_cancel_show_as_zero_once_they_are_written_again` and `lost_amounts_that_followed_an_unset_and_cancel_show_as_zero_after_carrying_on` in `crates/lab/tests/lab/carrying_on.rs`.
