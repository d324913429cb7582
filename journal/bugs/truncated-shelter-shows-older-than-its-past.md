# A truncated shelter shows a record without an update that its past depends on

Status: open

**How it showed.** The story `loose-write-behind-a-lost-place` broke the Dependencies clause with 4 of the seeds 1 to 16.

**Cause.** Not traced yet.

**Test.** The open story `truncated-shelter-shows-older-than-its-past`.
