# A repair forgot what staff had sent for

Status: fixed

**How it showed.** In an independent test of damage, a truck had the answer on board when the laptop was repaired. The text had not come after three round trips.

**Cause.** The repair cleared the intact row of requests with the rest of the state.

**Fix.** It keeps the rows of fetches and of searches that were sent out, and reviews them as the log is rebuilt.

**Test.** `a_repair_forgets_neither_a_fetch_nor_the_text_that_it_brought` in `crates/replica/src/repair/kept_tests.rs`.
