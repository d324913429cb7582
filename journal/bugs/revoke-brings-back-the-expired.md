# Revoking a shelter brings back the people whose withdrawal it had imported

Status: open

**How it showed.** An independent test of the operator's tools revoked a laptop. A woman whom her source had withdrawn was then listed and exported again.

**Cause.** `has_expired` ignores an expiry that a revoked device wrote in an edit, so that a thief cannot hide reports. A record does not say whether the edit came before the theft.

**Attempts.** None yet. A fix needs the time of the theft, or must have the revoking shelter write the earlier expiries again.

**Test.** `known_bug_a_withdrawal_outlasts_the_revocation_of_the_shelter_that_imported_it` in `crates/lab/tests/desk/pfif.rs`.
