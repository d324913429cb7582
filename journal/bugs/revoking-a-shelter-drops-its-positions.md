# Revoking a shelter took the camps that it had located off the map

Status: open

**How it showed.** An independent test of the operator's tools set a camp's position at one shelter, and revoked that shelter. The position vanished from another shelter's overview.

**Cause.** A revoked shelter's positions were ignored, since a thief may have set them.

**Attempt.** Using them for camps with no other position [let a thief steer ferries](thiefs-positions-steer-the-ferry.md), and was withdrawn. A fix must flag them in the overview, keep them out of plans, and pass them on.
Until then, run `floodline locate` again at another shelter.

**Test.** `known_bug_a_revoked_shelters_position_stays_until_there_is_another` in `crates/replica/src/encounters/tests.rs`.
