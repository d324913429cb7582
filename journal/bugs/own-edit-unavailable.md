# A busy camp ended a returning phone's cached copies

Status: fixed

**How it showed.** An independent test on plain processes found that a phone with an empty disk could not read back its edit of a record that it had read 300 records earlier.

**Cause.** A cache that had missed over 8,192 updates was sent copies of everything, and to keep that short all but 256 were dropped.

**Fix.** It is sent copies of only the records that changed, and keeps the rest. One that must be sent everything keeps 1,024.

**Test.** The story `crates/lab/tests/stories/mended/loans-outlast-a-busy-camp.story`, which fails at `0d8df1a`.
