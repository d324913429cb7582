# A volunteer's phone does not say that it has been cut off

Status: open, not tried

**How it showed.** After its shelter is revoked, the phone goes on saving writes that no other device will take until it is
readmitted. Nothing is lost while the phone lasts. It was found by an independent test of the operator's tools.

**Cause.** A device hangs up on a revoked peer without telling it anything.

**Fix.** None yet.

**Test.** `known_bug_a_volunteer_is_told_of_being_cut_off` in `crates/cli/tests/cli/rulings.rs`.
