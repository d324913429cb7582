# "Import as shown" checks one plan and carries out another

Status: fixed

**How it showed.** A review of the importer found it. An independent test also noted that the marks of rows that are left out were no part of the check, and another that the page quoted the command's flags.

**Cause.** The import made a dry run, compared its digest, and then read and planned the file again. The digest covered only each row's fate and remark.

**Fix.** The whole plan is made once and kept, and those very decisions are written. The digest covers the file, the answers, each write's target and the marks. The plan stays in memory as JSON, and nothing is written until all of it is made. Each row is also checked for a filled cell that would not be stored. Person Finder's CSV is read once, but PFIF's importer streams, so it is still checked by a dry run.

**Test.** `only_the_file_that_was_checked_is_imported_as_shown` and `an_import_as_shown_marks_nobody_whom_its_plan_did_not` in `crates/lab/tests/desk/answers.rs`.
