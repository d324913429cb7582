# A version of a sheet that was skipped undoes a later one

Status: open, tried

**How it showed.** In an independent test of the fixes to imports, three versions of a roster with no dates were imported in the order 1, 3, 2. The second put back a bed that the third had changed, with a remark and an exit code of 0.

**Cause.** Version 2 has never been imported, and has a row that version 3 was the first to bring here. It is the same, byte for byte, as a version 4 in which the guest has moved back.

**Fix.** [Remembering every row](bug-older-copy-undoes-a-later-one.md) mends every older file that has been imported before. No rule that reads the file can be right for both version 2 and version 4. Refusing both would refuse each ordinary list in which a guest returns to a bed, so the row is applied, and the remark gives the value that it replaced. An older undated stocktake that was never imported is likewise the same as a new one.

**Test.** `known_bug_a_version_of_a_sheet_that_was_skipped_undoes_a_later_one` in `crates/lab/tests/desk/sheets.rs` is expected to fail.
