# A restart made a restored shelter forget that it was behind, and nothing else could

Status: fixed

**How it showed.** In an independent test of the operator's guide, a laptop was restored from an older drive. A full phone remembered its receipt, so it said "catching up". After a restart it showed a person as dead whom it had shown as alive. Until that restart, with no vehicle, it refused every read and write, and `carry-on` too.

**Cause.** What the receipt said was kept only in memory, and the laptop replaced the receipt at once. The refusal came ahead of the request to carry on.

**Fix.** It is saved in the commit that replaces the receipt. `floodline carry-on` and the desk's button end that wait, and `status` has `rolled_back` meanwhile. A new session does not end it, since the laptop knows that it is behind.

**Cost.** One row while the shelter waits. A restart no longer ends the wait.

**Test.** `a_restart_does_not_end_a_restored_shelters_wait_and_a_person_can` in `crates/replica/src/salvage/wait/tests.rs`.
