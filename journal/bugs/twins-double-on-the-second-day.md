# Twins doubled on the second day

Status: fixed

**How it showed.** Two laptops imported the same two daily files, and every row was exported twice. It was found by an independent
test of the clients.

**Cause.** A copy counted as untouched only if it had exactly one mark.

**Fix.** It is untouched if imports wrote all of its values, and is left out if another copy has had each of its rows.

**Test.** `twins_stay_one_when_both_laptops_import_the_next_days_file_too` in `crates/lab/tests/desk/twins.rs`.
