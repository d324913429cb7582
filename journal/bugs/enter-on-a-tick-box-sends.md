# Enter on a tick box, a radio button or a date still sent the form

Status: fixed

**How it showed.** An independent test in Chromium found it. A visitor who pressed Enter on "Keep me off public screens" handed the form in unmarked.

**Cause.** A disabled first button stops Enter only in text inputs.

**Fix.** The script cancels Enter in every input. A browser with no scripts still has only the disabled button.

**Test.** `enter_on_the_tick_box_sends_nothing` in `crates/lab/tests/desk/visitors_drafts.rs`.
