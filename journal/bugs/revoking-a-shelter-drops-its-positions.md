# Revoking a shelter took the camps that it had located off the map

Status: open, partly fixed

**How it showed.** An independent test of the operator's tools set a camp's position at one shelter, and revoked that shelter. The position vanished from another shelter's overview.

**Cause.** A revoked shelter's positions were ignored, since a thief may have set them.

**Attempts.** Using them for camps with no other position [let a thief steer ferries](thiefs-positions-steer-the-ferry.md), and was withdrawn.

**Fix.** They still spread, and the overview gives each as `unconfirmed_position` until another shelter sets one. The desk and `floodline overview` show the figures, and ask staff to set them again. At a shelter, one button on the overview does that. `revoke` says so too.

**Cost and limits.** Maps and plans leave such a position out until then.

**Test.** `a_revoked_shelters_position_stays_until_there_is_another` in `crates/replica/src/encounters/tests.rs`. As an expected failure it looked in `position`, which `a_position_that_a_thief_may_have_set_is_not_given_as_sound` requires to be empty. It now looks in the new field, also at a shelter that hears of the revocation first.
