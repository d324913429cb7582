# Repeated headings became people

Status: fixed

**How it showed.** "Name" and "Total missing: 2" were reported missing. It was found by an independent test of imported files.

**Cause.** Any row with its required cells was data.

**Fix.** `crates/sheets/src/sift.rs` judges the whole row. Repeated headings and merged titles are passed over. A row that only
may be a title or a signature is left out with a reason, so that a real person is not dropped with an exit code of 0. One lone
title in CSV cannot be told from a person of whom only the name is known.

**Test.** `titles_totals_and_signatures_are_nobody` in `crates/lab/tests/desk/misread.rs`.
