# A guest's twin outlived a check-out

Status: fixed

**How it showed.** A guest who had left was still "In a shelter". It was found by an independent test of the desk.

**Cause and fix.** See [twin-guest-escapes-the-mark.md](twin-guest-escapes-the-mark.md).

**Test.** `a_guests_twin_does_not_outlive_a_correction_or_a_check_out` in `crates/lab/tests/desk/twins.rs`.
