# A handheld took protection away by writing a date of birth

Status: fixed

**How it showed.** In an independent test of the fixes to the desk, a phone set `pfif/born` on a marked report with no age. A guest of that name was then on the kiosk.

**Cause.** [The fix](date-of-birth-is-not-an-age.md) that works out an age from that field did not ask who had written it.

**Fix.** An age from a date of birth never rules anybody out from a mark's cover.

**Test.** `a_date_of_birth_from_a_phone_takes_no_protection_away` in `crates/lab/tests/desk/protecting.rs`.
