# A sheet from before the upgrade replaces later changes, once

Status: open, tried

**How it showed.** It is what remains of [importing again](bug-csv-again-undoes-the-desks-work.md), and was found by
reading that fix. A count of 500 that an earlier release imported is 470 after a hand-out. The same sheet sets it to 500.

**Cause.** The earlier release did not store what a row said, so an old row cannot be told from a new one.

**Fix.** A guest's field was named for the row's name and age, so such a guest is known again, and a corrected name or
age stays. A record's view says nothing of the row's count, bed or sex, or of a guest who left before the upgrade.

**Test.** `known_bug_a_sheet_from_before_the_upgrade_replaces_later_changes_once` in `crates/lab/tests/desk/sheets.rs`.
