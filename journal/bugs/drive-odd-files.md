# One odd file on a drive used all memory, or all of the drive

Status: fixed

**How it showed.** A link to `/dev/zero` made `take` read for ever. An empty `999999.box` made `fill` write a file for every lower number. An independent security test found it.

**Cause.** Files were read whatever their kind or size, and gaps in the numbers were padded.

**Fix.** Only plain files of at most 96 MiB are read. A new box takes the first free number after the last sound one.

**Test.** `links_and_odd_files_on_a_drive_do_no_harm` in `crates/cli/tests/cli/backups.rs`.
