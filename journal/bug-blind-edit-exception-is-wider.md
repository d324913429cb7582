# The checker excuses an unreadable blind edit more widely than was promised

Status: open, not tried

**How it showed.** A review of the checker found it. A device that edits a record which it has no copy of may answer "unavailable here". The promise allows that only to a handheld, and only until it has had 2 minutes beside a shelter that has the record. The checker also allows it to a vehicle, and applies the 2 minutes only to a device whose disk is under half full.

**Cause.** `may_await_a_copy` in `crates/check/src/judging/exceptions.rs` excuses every device but a shelter, and `is_copy_overdue` asks whether the device has room.

**Fix.** None has been tried. A fuller device may have no room for the copy, so the system would have to keep some before the checker could ask for more.

**Test.** There is none. It is a gap in what is checked, and we have not measured how often the system makes use of it.
