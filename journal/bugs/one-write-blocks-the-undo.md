# One long value stopped `revoke --undo-since` for good

Status: fixed

**How it showed.** In an independent test of the operator's tools, a thief overwrote a text of the largest size. Every run of the undo ended with "the write holds 65586 bytes", and left all later records as the thief had made them.

**Cause.** The earlier value and its stamp together were too large for one write, and the command stopped at the first refusal.

**Fix.** The command lists a field whose edit is refused as one to correct by hand, and goes on.

**Test.** `a_value_that_is_too_long_to_put_back_does_not_hold_up_the_rest` in `crates/cli/tests/cli/rulings.rs`.
