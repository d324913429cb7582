# A status with a capital letter meant nothing to the desk

Status: fixed

**How it showed.** `--status Missing` took a person off the list of the missing, and `--status Dead` left a namesake's place on the kiosk. It was found by an independent test of the clients.

**Cause.** The desk compared statuses exactly.

**Fix.** It ignores their case, and spaces around them.

**Test.** `a_status_means_the_same_with_a_capital` in `crates/lab/tests/desk/telling.rs`.
