# A device that has had no news from others shows a count without its stranded hand-outs once any phone is in range

Status: open, not tried

**How it showed.** In an independent test of [the fix for lone devices](bug-stranded-hand-out-gives-an-older-count.md), a laptop that held only its own writes showed 85, and damage stranded its two hand-outs. When phones with nothing new came in range, a new session read 100.

**Cause.** Such a device notes no past to wait for, and its wait for a stranded edit ends at its first neighbour.

**Fix.** None yet. The wait could last until a shelter or a vehicle has been asked, but a member of a camp with no laptop would then have to seek out a vehicle for it.

**Test.** `known_bug_a_handheld_with_no_news_does_not_end_the_wait_for_a_stranded_hand_out` in `crates/replica/src/salvage/rollback.rs` is expected to fail.
