# A body that the family had rejected stayed her headline

Status: fixed

**How it showed.** After "Not them", her card was still headed Dead. It was found by an independent test of the desk.

**Cause.** Grouping joined two groups if any pair between them was linked, so it went round the verdict through a third
entry.

**Fix.** Links are applied one at a time, in a fixed order, and one that would join two entries that are judged apart is
passed over.

**Test.** `not_them_keeps_a_body_off_her_card_by_any_route` in `crates/lab/tests/desk/telling.rs`.
