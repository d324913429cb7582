# A parked truck's fetch waits until it leaves and comes back

Status: open

**How it showed.** In an independent test of clients, a truck waited 150 seconds for a record beside the shelter that had it.

**Cause.** From reading the code: `close_inquiry` in `crates/replica/src/bodies/answers.rs` runs only when a contact begins.

**Fix.** None has been tried.

**Test.** `crates/lab/tests/stories/open/parked-truck-never-fetches.story` is expected to fail. It passes if the truck leaves and returns.
