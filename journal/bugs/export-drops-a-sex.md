# An export dropped a sex that was spelt out

Status: fixed

**How it showed.** In an independent test of the desk, `report --sex female` was accepted, and the export of people had no sex.

**Cause.** The desk knew only `f`, `m` and `x`.

**Fix.** An entry also reads `female`, `male` and `other`, in any case.

**Test.** `an_export_has_a_sex_that_was_spelt_out_and_a_check_out_that_is_in_dispute` in `crates/lab/tests/desk/pfif.rs`.
