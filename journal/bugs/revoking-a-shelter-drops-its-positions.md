# Revoking a shelter took the camps that it had located off the map

Status: fixed

**How it showed.** An independent test of the operator's tools set a camp's position at one shelter, and revoked that shelter. The position vanished from another shelter's overview.

**Cause.** A revoked shelter's positions were ignored, since a thief may have set them.

**Fix.** One that had already arrived is still used, for a camp that has no position from the signed map or from another shelter.

**Test.** `a_revoked_shelters_position_stays_until_there_is_another` in `crates/replica/src/encounters/tests.rs`.
