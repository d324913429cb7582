# After a flood, a count with many editors stayed stale on a phone

Status: fixed

**How it showed.** An independent test on plain processes found that a phone showed 900 for good where the shelters showed 400.

**Cause.** To refresh a cache that is ahead of every log, a vehicle must be told which edits it has. A record named only 32 editors, and each start of a device is one.

**Fix.** A record names each device's last 4 writers, up to 1,024 in all, so it still does not grow with restarts. A vehicle declines if it would have to send an edit that is older than those.

**Cost.** About 8 bytes for each editor of a record, up to 8 KB. A stored record that had already passed 32 stays unnamed.

**Test.** The story `crates/lab/tests/stories/mended/amount-with-34-editors.story`, which fails at `0d8df1a`.
