# A revoked laptop kept its members when only phones were in range of each other

Status: fixed

**How it showed.** In hostile world 128010491, with `--patchy`, a second laptop stayed a member of a revoked one, and had no news from other camps for 38 hours.

**Cause.** Members learn that their hub is revoked when another hub hears its beacon, and says so in its own. Here only that other hub's members heard it, through a repeater, and they ignored it.

**Fix.** A member that hears a revoked hub with members repeats for its own hub, and names the revoked one in that beacon. Whoever dials it is put through, and is given the signed ruling.

**Cost.** One more beacon from each such member, for as long as it hears that hub.

**Test.** `devices_behind_a_hung_or_revoked_neighbour_are_reached`, in `crates/lab/tests/lab/promises.rs`, plays that world, which fails without the fix.
