# The fleet's password and root key cannot be changed

Status: open

**How it showed.** It is a stated limit. A thief can read beacons for good, and open any drive that was filled before its filler heard of the revocation. A stolen root key needs a new fleet.

**Cause.** Both are fixed when the fleet is founded.

**Fix.** None has been tried. It takes a new feature: a signed notice with a new password, locked to each remaining device, and a time in which both passwords are heard, since some camps get no news for days.
Nothing can protect a drive that was filled before the revocation, since the thief was then entitled to read it.

**Test.** `known_bug_a_revoked_device_cannot_read_later_beacons` in `crates/replica/src/membership/theft_tests.rs` is expected to fail.
