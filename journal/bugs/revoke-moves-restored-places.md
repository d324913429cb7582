# Revoking a shelter moved the places that it had put back

Status: fixed

**How it showed.** "Clinic (North)" became "Clinic (South)". It was found by an independent test of the operator's tools.

**Cause.** Its note of the first writer no longer counted, so the place took its camp.

**Fix.** The camp of such a place is not known.

**Test.** `a_place_that_a_revoked_shelter_had_put_back_does_not_move_to_its_camp` in `crates/api/src/places.rs`.
