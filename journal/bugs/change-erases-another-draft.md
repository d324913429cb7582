# Changing one report erases another that is being typed

Status: fixed

**How it showed.** An independent test in Chromium found this. Offline, a visitor sent one report, began a second, and pressed Change on the first. The second
was erased with no question.

**Cause.** What had not been sent was only in its form.

**Fix.** It is a stored draft from its first keystroke, and is listed when another takes its form. See [the design and its cost](../visitors.md#one-identity-and-an-order-of-versions).

**Test.** `changing_one_draft_keeps_another_that_is_being_typed` in `crates/lab/tests/desk/visitors_drafts.rs`.
