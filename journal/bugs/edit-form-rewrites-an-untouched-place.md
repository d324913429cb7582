# The edit form rewrote a place that had a line break

Status: fixed

**How it showed.** Staff changed only an age, and "Ward 3", a line break and "12 High Street" became "Ward 312 High
Street". It was found by an independent test of the clients.

**Cause.** A browser drops line breaks from a text input, and the desk took that for an edit.

**Fix.** Such differences do not count as changes.

**Test.** `what_a_browser_does_to_a_forms_text_is_no_change` in `crates/lab/tests/desk/telling.rs`.
