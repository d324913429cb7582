# A guest's twin escaped the mark

Status: fixed

**How it showed.** The kiosk showed the other copy of a guest who had been renamed and marked. It was found by an independent test
of the desk.

**Cause.** Twins were looked for only among the records of one page or one search.

**Fix.** `Twins::around` first asks for the other records with the same key in the sorted list. A roster's page leaves out the
guests who are listed on its twin.

**Cost.** Each imported place in a search, and each imported row of a list, takes two more requests, which are nearly always
empty. The time was not measured.

**Test.** `a_guests_twin_does_not_outlive_a_correction_or_a_check_out` in `crates/lab/tests/desk/twins.rs`.
