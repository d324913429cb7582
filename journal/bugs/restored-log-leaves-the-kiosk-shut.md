# A kiosk stayed shut after a truck had restored its whole log

Status: fixed

**How it showed.** The project's own tests found it. Damage took all of a laptop's segments and nothing else. After one call by a truck the log was whole, and the doubt about marks remained.

**Cause.** A doubt is reviewed only when a peer has sent everything and the log has all of it. No such review took place during that call. Why not has not been traced.

**Fix.** None of its own. The test has passed since it was merged with other changes, among them the new handling of the wait after a repair. We did not find out which it needs.

**Test.** `one_call_of_a_truck_that_restores_a_whole_log_ends_the_doubt` in `crates/replica/src/doubts/tests.rs`.
