# A thief's positions outlasted the revocation, and went into ferry plans

Status: fixed

**How it showed.** An independent test of recent fixes set false positions at a laptop, and revoked it. The overview, `plan` and its GPX file still used them, with no warning.

**Cause.** An attempt to [keep a revoked shelter's positions](revoking-a-shelter-drops-its-positions.md) used them for any camp that had no other.

**Fix.** That attempt was withdrawn. A missing position is plain to see, whereas a false one misleads a ferry.

**Cost and limits.** That opened the earlier bug again, until it was fixed in another way.

**Test.** `a_position_that_a_thief_may_have_set_is_not_given_as_sound` in `crates/replica/src/encounters/tests.rs`.
