# A stranded hand-out was taken off the same device's later stocktake

Status: fixed

**How it showed.** In an independent test of the operator's guide, damage stranded a hand-out of 30 from 100. After a truck had passed, staff counted 70. `floodline stranded --write-again` then made that 40, with no dispute.

**Cause.** A stocktake takes the place of the amounts in the device's copy, which lacks a stranded one. The device [refused such a stocktake](repaired-laptop-takes-a-hand-out-twice.md) only until its wait ended.

**Fix.** A device refuses to set or clear a field for as long as one of its own amounts for that field is stranded and can be written again. The refusal says to run `floodline stranded --write-again` first. Refusing to write the hand-out again would not have been enough, since the original counts too if the lost write turns up.

**Cost.** Such a stocktake waits for that command. One that was made before the upgrade is not protected, so count again after writing again.

**Test.** `a_stranded_hand_out_is_not_taken_off_a_later_stocktake` and `a_stranded_amount_that_cannot_be_written_again_does_not_block_stocktakes` in `crates/replica/src/salvage/wait/tests.rs`.
