# A thief's box was still trusted on a drive that had the thief's revocation

Status: fixed

**How it showed.** A shelter took a false death from such a drive in two ways: when the revocation was in a box that needed the fleet's
key, and when the thief had first revoked the honest filler. An independent attempt to break the earlier fix found both.

**Cause.** `take` ignored a locked box's list of refused devices, and let the order of the boxes decide between fillers that accuse each other.

**Fix.** While a box is locked, `take` leaves the boxes of the devices that it refuses, and unsigned ones. A filler's rulings wait for
those of its accusers. If that leaves fillers waiting for each other, their boxes are left and they are named, so that a person can revoke the stolen one.

**Cost.** A thief who can write to a drive can delay the taking of an honest filler's boxes, until somebody brings the key or makes the ruling.

**Test.** `a_thiefs_box_waits_while_its_revocation_is_in_a_locked_one` and `fillers_that_have_revoked_each_other_wait_for_a_persons_ruling`
in `crates/cli/tests/cli/backups.rs`.
