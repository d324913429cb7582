# A phone forgot a report with many fields

Status: fixed

**How it showed.** A lone phone could not read a report of 27 fields that it had just found. It was found by an independent test of the core.

**Cause.** Any hit in a record of over 24 fields was called abridged, and so was not cached.

**Fix.** A hit is abridged only if a field was left out.

**Test.** `a_report_with_many_fields_is_not_called_abridged` in `crates/replica/src/index/coverage_tests.rs`.
