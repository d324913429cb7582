# A stolen shelter can revoke every device

Status: open

**How it showed.** It is a stated limit. The fleet is then shut down until the coordinator runs `floodline reinstate` with the root key.

**Cause.** One shelter's word is enough for any ruling.

**Fix.** None has been built. To other devices, an honest shelter that revokes a stolen one looks just like the reverse. So any rule that stops the thief also stops a lone honest shelter, which `revoke` promises can act at once.
A limit on how many devices one shelter may revoke has the same fault after a flood has taken a camp. A second signature would be a new step for staff, and a fleet of two shelters has nobody to give it.

**Test.** `known_bug_one_shelter_cannot_revoke_every_device` in `crates/replica/src/membership/theft_tests.rs` is expected to fail.
