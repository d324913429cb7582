# ODK's keys became notes

Status: fixed

**How it showed.** A repeated group's `PARENT_KEY` and `KEY` were stored with the guest. It was found by an independent test of
imported files.

**Cause and fix.** See [odk-status-hides-the-forms-own.md](odk-status-hides-the-forms-own.md).

**Test.** `a_form_tools_own_columns_reviews_and_repeats_are_known` in `crates/lab/tests/desk/misread.rs`.
