# A stolen shelter can revoke every device

Status: not a bug, but [a limit of the model](../../docs/threat-model.md#limits-of-the-model)

**How it showed.** It is a stated limit. The fleet is then shut down until the coordinator runs `floodline reinstate` with the root key.

**Cause.** One shelter's word is enough for any ruling.

**Why no guard can fix it.** Take a shelter, any set of other devices, and a truck that hears from that shelter alone. In one run the shelter is stolen and revokes the set. In another the set is stolen, and the honest shelter revokes it.
The shelter's key signs the same bytes in both, so the truck must do the same in both. P72 requires it to refuse the set in the second run, so it refuses the set in the first. No guard has been built, since any would give up that promise.
A limit on how many devices one shelter may revoke has the same fault after a flood has taken a camp. A second signature would be a new step for staff, and a fleet of two shelters has nobody to give it.
Voiding a revoked shelter's rulings would let a thief bring stolen phones back, by revoking the shelter that had revoked them.

**Test.** `limit_one_shelter_cannot_revoke_every_device` in `crates/replica/src/membership/theft_tests.rs` is expected to fail.
