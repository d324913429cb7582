# Any handheld could bury a held-back write

Status: fixed

**How it showed.** In an independent test of rulings, a handheld wrote a field named `again/` and the id of another phone's held-back report. The shelter then said that nothing was held back, and its ruling skipped the report.

**Cause.** Any update with a marker was taken for a ruling.

**Fix.** Only a marker from a shelter that is not revoked, or from the original's own device, ends the notice.

**Test.** `another_handhelds_marker_is_no_ruling` in `crates/lab/tests/lab/carrying_on.rs`.
