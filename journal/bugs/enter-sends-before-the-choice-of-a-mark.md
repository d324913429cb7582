# Enter sends "I am safe" before the choice of "do not disclose"

Status: fixed

**How it showed.** An independent test in Chromium found this. Enter in an earlier field handed the form in unmarked, with no way to take it back. Once staff
accepted it, the kiosk gave the place.

**Cause.** Enter in an input presses a form's first button.

**Fix.** That button is now a disabled, hidden one, which works with no script too.

**Test.** `enter_sends_nothing_and_a_reload_keeps_what_was_typed_and_ticked` in `crates/lab/tests/desk/visitors_drafts.rs`.
