# Words that had waited in their form were dated today

Status: fixed

**How it showed.** An independent test in Chromium found it. A sighting that was typed three days before Send was pressed was "just now".

**Cause.** Storing the form reset its date, though nothing had changed.

**Fix.** Only a change of its words does so.

**Test.** `words_that_waited_in_their_form_keep_their_date` in `crates/lab/tests/desk/visitors_drafts.rs`.
