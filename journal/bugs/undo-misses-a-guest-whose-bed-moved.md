# What a thief wrote of a guest stayed, once staff had moved her bed

Status: fixed

**How it showed.** In an independent test of the operator's tools, a thief changed a child's age to 37, and staff then changed only her bed. The undo found nothing to do, and the kiosk gave her place.

**Cause.** A guest is one value, so an honest edit copies the details that it does not change. The undo took any honest later value for a correction.

**Fix.** The undo follows each detail that the thief changed through the later edits, and puts back those that nobody has changed since. It lists the guest to be corrected by hand if the thief made her up, or if a long value is not on that device.

**Test.** `a_thiefs_details_of_a_guest_are_put_back_though_staff_have_changed_another_since` and the test after it in `crates/replica/src/undoing/mod.rs`.
