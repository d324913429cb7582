# With a forger in the camp, a write can be late to reach three disks

Status: open

**How it showed.** In an earlier run of `a_member_that_alters_what_it_passes_on` with 3,000 seeds, three (766, 2380 and 2607) had a write that was not on three disks, or not marked, within 2 minutes.

**Cause.** It has not been traced.

**Fix.** None. We played seeds 256 to 2,999 again once positions needed a second device's word, and none was late. That does not show a fix, since any change to the protocol changes what a seed forges.
Seed 2341 broke `Intact` in that run, which may have been [a relayed text](relay-keeps-a-false-text.md).
Once relays checked texts and writers signed their pasts, seeds 0 to 2,999 broke nothing.

**Test.** No seed is known to show the delay now, so there is no expected failure.
