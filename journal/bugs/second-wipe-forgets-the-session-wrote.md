# A phone that lost its disk twice showed its own text as pending

Status: fixed

**How it showed.** A phone was wiped, took back its reports, wrote nothing, and was wiped again. With its latest session token,
the reports read as partial, where they should have been catching up. It was found by an independent check of the promises on real
processes.

**Cause.** A token named the last write of the present disk, so after the first wipe it no longer said that its session had
written anything.

**Fix.** A token goes on naming the earlier write until the device makes another. A second test found that a backup's older write
still took its place, so the later of the two is kept.

**Test.** `a_phone_that_is_wiped_twice_does_not_show_its_own_text_as_pending` and
`a_phone_that_is_restored_twice_does_not_show_its_own_text_as_pending` in `crates/lab/tests/lab/requests.rs`.
