# Enter in the log of erasures undid one, and the log misreported undone erasures

Status: fixed

**How it showed.** An independent tester, a model, typed the password at the confirming shelter and pressed Enter. The erasure was undone, and its card no longer said whom it was for. Another tester undid one of two orders for the same man, and the log said "They are shown again" while the second order hid him.

**Cause.** Enter presses a form's first button, which was *Undo*. The card's words came from the state of its own erasure alone.

**Fix.** The form's first button is hidden and disabled, so Enter sends nothing. An undone erasure's card gives the name of the person who is shown again, and the device says `still_hidden` if any of its entries is not.

**Cost and limits.** None.

**Test.** `enter_in_the_log_decides_nothing_and_an_undone_erasure_still_says_whom_it_was_for` in `crates/lab/tests/desk/erasing.rs` presses the key in Chromium. `an_undone_erasure_says_that_another_still_hides_its_person` is in `crates/lab/tests/desk/erasing_one.rs`.
