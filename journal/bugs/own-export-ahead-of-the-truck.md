# An export that came ahead of its records left a twin who was missing for good

Status: fixed

**How it showed.** She was reunited, and stayed on the other shelter's list. It was found by an independent test of the
clients.

**Cause.** Nothing tied the imported record to the one that it was exported from.

**Fix.** An export bears its fleet's mark. A copy made in the same fleet is linked to its original, and stops counting
when that arrives.

**Cost.** Until the original arrives, the kiosk gives no place for the copy.

**Test.** `an_export_that_comes_ahead_of_its_records_gives_way_to_them` in `crates/lab/tests/desk/pfif.rs`.
