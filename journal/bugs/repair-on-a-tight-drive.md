# One lost block stopped a shelter whose drive was over half full

Status: fixed

**How it showed.** An independent test of the operator's tasks damaged a 30 MB store on a drive with 37% free. The repair filled the drive and failed, and the device would not start.

**Cause.** The repair needed a whole second copy, and went by the capacity alone.

**Fix.** A full drive now has the same effect as a full capacity: the damaged store gives back the room of what has been copied.

**Test.** `a_store_is_repaired_on_a_drive_that_has_no_room_for_a_copy` in `crates/store/src/sweep/mod.rs`.
