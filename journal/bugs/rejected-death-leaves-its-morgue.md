# A rejected death left its place behind

Status: fixed

**How it showed.** A living man had "last been seen" at the morgue. It was found by an independent test of casework at the desk.

**Cause.** The parts of one account were merged and settled separately.

**Fix.** See [the account of that cause](kept-status-takes-the-rejected-date.md).

**Test.** `a_rejected_death_takes_its_morgue_with_it` in `crates/lab/tests/desk/accounts.rs`.
