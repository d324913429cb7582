# After an interrupted take, any other drive opened the kiosk

Status: fixed

**How it showed.** In an independent test of the drives, a laptop's `take` was killed after a sighting and before that person's mark of "do not disclose". Taking an older drive, which had nothing new, opened the kiosk, and it gave her place.

**Cause.** The note that a drive was unfinished did not say which drive, so any whole drive settled it.

**Fix.** The note names the last box that the drive had, and only a drive with that box settles it. As before, so does catching up with a peer, or a person's decision.

**Cost.** A fresh drive no longer opens the kiosk after a damaged one. Fill the damaged drive again instead, or accept the marks.

**Test.** `only_the_same_drive_finishes_a_take_that_was_interrupted` in `crates/replica/src/freight.rs`.
