# A fetch of a record of over 1 MiB never ends

Status: open

**How it showed.** In an independent test of clients, a truck fetched a roster of 9,000 guests. After four calls at the shelter, it had neither the roster nor a
refusal.

**Cause.** From reading the code: `report` in `crates/replica/src/bodies/answers.rs` leaves out a record of over 1 MiB, and does not say so.

**Fix.** None has been tried.

**Test.** `crates/lab/tests/stories/open/large-roster-is-never-fetched.story` is expected to fail. It passes with a roster of half the size.
