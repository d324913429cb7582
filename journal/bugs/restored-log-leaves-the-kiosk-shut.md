# A kiosk can stay shut after a truck has restored its whole log

Status: open

**How it showed.** The project's own tests found it. Damage took all of a laptop's segments and nothing else. After one call by a truck the log was whole, and the doubt about marks remained. Staff can overrule it.

**Cause.** A doubt is reviewed only when a peer has sent everything and the log has all of it. No such review took place during that call. Why not has not been traced.

**Test.** `known_bug_one_call_of_a_truck_that_restores_a_whole_log_ends_the_doubt` in `crates/replica/src/doubts/tests.rs`.
