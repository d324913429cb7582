# A corrected camp moved a place that was written meanwhile

Status: fixed

**How it showed.** A hospital was shown in a camp that nobody had given it. It was found by an independent test of casework at the desk.

**Cause.** The parts of one account were merged and settled separately.

**Fix.** See [the account of that cause](kept-status-takes-the-rejected-date.md).

**Test.** `a_corrected_camp_does_not_move_a_place_that_was_written_meanwhile` in `crates/lab/tests/desk/accounts.rs`.
