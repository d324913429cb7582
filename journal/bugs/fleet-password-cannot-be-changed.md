# The fleet's password and root key cannot be changed

Status: open

**How it showed.** It is a stated limit. A thief can read beacons for good, and open any drive that was filled before its filler heard of the revocation. A stolen root key needs a new fleet.

**Cause.** Both are fixed when the fleet is founded.

**Design.** None has been built. Only beacons, the start of a handshake and early drives rest on the password, and links and records do not.

1. The coordinator draws a new password with a higher epoch. The root key signs it, and locks it to each remaining device's link key, as drives are locked after a revocation. It floods as a notice about the membership.
   At 48 bytes a device, the notice of a fleet of over about 10,000 must be split by district. A shelter passes the password to its own volunteers over their links.
2. A device opens beacons and handshakes of every epoch that it has. It sends beacons of the latest, and a short one of the last epoch that says only "a device is here", so that a camp which has had no news can still dial it.
   The handshake proves certificates, so a revoked device gets no further, and any other is given the notice first.
3. Drives are filled under the latest epoch, with the notice outside the lock. The old beacon stops when the coordinator retires its epoch, and a device that has missed that catches up from a drive.
4. To replace a root key that has been stolen, the fleet needs a second key that is named at its founding and kept elsewhere. Without one, the thief's new root and the coordinator's are signed alike.

Nothing can protect a drive that was filled before the revocation, since the thief was then entitled to read it.

**Test.** `known_bug_a_revoked_device_cannot_read_later_beacons` in `crates/replica/src/membership/theft_tests.rs` is expected to fail.
