# A report form that failed after its write was written again

Status: fixed

**How it showed.** The report was made, its standing search found no room, and sending the returned form made a second
report. It was found by an independent test of the clients.

**Cause.** A form's key was made from its raw text, but the form was shown again trimmed.

**Fix.** The key is made from the trimmed text. The message now says that the report is filed.

**Test.** `what_a_browser_does_to_a_forms_text_is_no_change` in `crates/lab/tests/desk/telling.rs`.
