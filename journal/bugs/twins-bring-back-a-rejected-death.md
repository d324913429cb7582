# A second shelter's import brought back a rejected death

Status: fixed

**How it showed.** In an independent test of imports, two shelters imported one file before they met. One said *Not them* of a death, which was her headline again once they met. A corrected age on one twin was missing from lists and exports.

**Cause.** A verdict is on one pair of records, and the other pair was joined first. Only a corrected status or place made one twin count before the other.

**Fix.** Twins, and copies of the fleet's own records, are joined before any other link, so a verdict on one holds for all. A twin with any correction counts first, and an export has the corrections to all of them.

**Test.** `a_verdict_or_a_correction_on_one_shelters_import_holds_for_the_other` in `crates/lab/tests/desk/pfif.rs`.
