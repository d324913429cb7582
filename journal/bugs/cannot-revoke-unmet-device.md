# A stolen device could not be revoked until it had been met

Status: fixed

**How it showed.** `revoke` refused the number that `join` or `enrol` had given, and the device then got its false sighting in. An independent test of the operator's commands found it.

**Cause.** `declare` wanted the device on the roll.

**Fix.** A shelter may rule on any number. The command says when that number is unknown, so that a typing mistake is noticed.

**Test.** `a_device_can_be_revoked_before_it_has_been_met` in `crates/cli/tests/cli/rulings.rs`.
