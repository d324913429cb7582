# A repeated check-out that got no answer said that there was no such guest

Status: fixed

**How it showed.** A check-out was run again with its key while replies were being dropped. It said "nobody of that name is on this device's copy of the
roster". It was found by an independent test of the command line.

**Cause.** The command first asks whether the key has been used, and took any error for a no.

**Fix.** Only the device's own refusal of that question counts as a no. Any other error is reported.

**Test.** `a_check_out_that_is_run_again_and_gets_no_answer_says_so` in `crates/cli/tests/cli/edits.rs`.
