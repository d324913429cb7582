# A check-out that was put back passed for the latest news

Status: fixed

**How it showed.** In an independent test of recent fixes, undoing a thief's edit of a past stay took the guest off the missing list, though she had been reported missing after she left.

**Cause.** A read dated a departure by its unset, and ignored the stamp of its first writing.

**Fix.** A departure that a shelter has put back has that stamp.

**Cost and limits.** Speed was not measured.

**Test.** `a_check_out_that_is_put_back_keeps_its_time` in `crates/replica/src/membership/undoing/departures.rs`.
