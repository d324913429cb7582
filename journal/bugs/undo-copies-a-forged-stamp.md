# Undoing a thief's edits gave the thief's own values a shelter's authority

Status: fixed

**How it showed.** In an independent test of the operator's tools, a thief created a sighting with `restored/` stamps that named a shelter's update, and then edited it. After the undo, its values were unflagged and counted as a shelter's, and the kiosk gave a protected person's place.

**Cause.** A value that is put back inherits the stamp of its first writing, and the undo did not check who had written that stamp.

**Fix.** Only a stamp that a trusted shelter wrote is inherited. Any other value is stamped with its own update.

**Test.** `a_stamp_that_a_thief_wrote_is_not_believed` in `crates/replica/src/undoing/mod.rs`.
