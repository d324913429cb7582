# A doubt dropped the warning of a mark

Status: fixed

**How it showed.** On a phone that might lack a mark, a protected woman's sighting was listed to staff with no warning. It was found by an independent test of the clients.

**Cause.** A failed screening was taken for an empty result.

**Fix.** It gives `Caution::CannotTell`, which pages and the command line show.

**Test.** `staff_are_told_when_the_device_cannot_tell_whom_a_mark_covers` in `crates/lab/tests/desk/protecting.rs`.
