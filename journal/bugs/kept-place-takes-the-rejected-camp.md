# A place that staff kept took the rejected account's camp

Status: fixed

**How it showed.** Staff kept "Ward (South)", and the kiosk said "Ward (East)". It was found by an independent test of casework at the desk.

**Cause.** The parts of one account were merged and settled separately.

**Fix.** See [the account of that cause](kept-status-takes-the-rejected-date.md).

**Test.** `a_place_is_kept_with_its_own_camp` in `crates/lab/tests/desk/accounts.rs`.
