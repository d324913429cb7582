# An archive could not be written to exFAT by FUSE

Status: fixed

**How it showed.** The command said only "cannot write". It was found by an independent tester, a model, on a real mount.

**Cause.** Keeping the draft without replacing another file took a flag of `rename`, or else a hard link. Errors were printed without their causes.

**Fix.** Exports and archives share one `Draft`, which claims the name with an empty file and then renames plainly. Every error is printed with its causes.

**What it cost.** A kill between those two steps leaves an empty file.

**Test.** `an_archive_is_written_where_there_are_no_hard_links_and_a_failure_gives_its_cause` in `crates/cli/tests/cli/ending.rs`.
