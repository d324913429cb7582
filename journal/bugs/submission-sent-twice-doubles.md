# A submission that was sent twice made two reports

Status: fixed

**How it showed.** Both rows had one `_uuid`. It was found by an independent test of imported files.

**Cause and fix.** See [odk-status-hides-the-forms-own.md](odk-status-hides-the-forms-own.md).

**Test.** `a_form_tools_own_columns_reviews_and_repeats_are_known` in `crates/lab/tests/desk/misread.rs`.
