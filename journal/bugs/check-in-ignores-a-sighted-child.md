# A check-in did not warn of a waiting family

Status: fixed

**How it showed.** The child's report had been changed to "Alive". It was found by an independent test of casework at the desk.

**Cause.** The check-in and the standing searches had different rules for an open report.

**Fix.** Both use `Entry::is_a_familys_report`.

**Test.** `a_report_that_says_alive_keeps_its_family_waiting_and_its_old_place_in_the_past` in `crates/lab/tests/desk/latest.rs`.
