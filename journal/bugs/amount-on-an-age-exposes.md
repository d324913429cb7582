# An amount that was added to an age exposed a protected person

Status: fixed

**How it showed.** In an independent test of revocation, a handheld added 40 to the age in a sighting of a marked person. The kiosk then took the sighting for a
stranger's, and gave its place, even after the handheld had been revoked. A child could be made an adult in the same way.

**Cause.** A sum bears the name of whoever set the number, so the desk trusted it as a shelter's. An entry also looked for revoked writers only among its values.

**Fix.** An age that amounts have changed counts as unclear until somebody sets it again. An entry counts as written by a revoked device whenever its record does.

**Test.** `an_amount_that_a_phone_adds_to_an_age_takes_no_protection_away` in `crates/lab/tests/desk/protecting.rs`.
