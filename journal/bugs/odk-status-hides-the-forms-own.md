# ODK's blank status hid the form's own

Status: fixed

**How it showed.** The kiosk called a deceased guest alive. It was found by an independent test of imported files.

**Cause.** The tools' columns were known by loose lists, which lacked those of repeated groups. Nothing compared submissions' ids.

**Fix.** `crates/sheets/src/forms.rs` finds a tool's own columns, its reviews and its ids together. ODK's `Status` is known by its
neighbours.

**Test.** `a_form_tools_own_columns_reviews_and_repeats_are_known` in `crates/lab/tests/desk/misread.rs`.
