# After a lost disk, a phone's stocktake had a hand-out taken off again

Status: fixed

**How it showed.** In an independent test of the core, a phone read 90 of 100, lost its disk, caught up, and set 85 out of range. The laptop showed a dispute between 90 and 75.

**Cause.** The filter that says which counts a phone has forgotten went with the disk.

**Fix.** A phone with no copy also refuses to set a number in a record that a lost disk may have shown, until it has shown that record again or has a hub that can send it.

**Cost.** It cannot tell a count from another number, so it refuses an age for such a record too.

**Test.** `a_stocktake_is_refused_while_only_a_lost_disk_knows_which_amounts_were_shown`, in `crates/replica/src/client/stocktake_tests.rs`.
