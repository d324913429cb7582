# No ruling undoes what a publisher and its witness have forged

Status: open

**How it showed.** It is a stated limit. A stolen publisher and any second stolen device that the root key certified can forge or hide summaries for every other district. The forgery stands after both are revoked.

**Cause.** Other districts take an edition on those two signatures. Their logs then count its cut as received, so they never ask for the genuine segments, and would take them for repeats.

**Fix.** None has been tried, for lack of time. [The account of the witness](../stolen-publisher.md#options) says why publishing the spans again is not enough. Dropping the edition is not either, since every later edition depends on it.
A log would have to keep the edition's positions, take the genuine updates in their place, and rebuild each record that they touch.

**Test.** `known_bug_a_ruling_undoes_what_a_publisher_and_its_witness_have_forged` in `crates/replica/src/editions/tests.rs` is expected to fail.
