# `fill` wrote over another shelter's backup

Status: fixed

**How it showed.** After one failed read, or with two fills at once, one shelter's box replaced another's. With the drive unmounted, `fill` wrote to the laptop's own disk. Each time it exited 0. An independent test of the operator's commands found it.

**Cause.** Any error counted as damage, a damaged box's name was used again, and files were renamed into place by path.

**Fix.** `fill` stops on an I/O error, claims each name exclusively, and never replaces a file. It works through one handle on the folder, and checks at the end that the folder is still in place. A list beside each box tells `take` whether later boxes make up for a damaged one.

**Cost.** A damaged file stays on the drive. Each box has a second, small file.

**Test.** `a_fill_never_writes_over_a_box_that_it_cannot_read` in `crates/cli/tests/cli/backups.rs`. Also `two_fills_at_once_keep_each_others_boxes` and `a_fill_stays_with_its_drive_and_notices_that_it_has_gone` in `crates/cli/src/drive/boxes.rs`.
