# After a repair, a full shelter could not read its own records

Status: fixed

**How it showed.** An independent test saw it once: a full shelter of 1.5 MB could not read 36 of its 42 records after a repair. The story below repeats it.

**Cause.** A full shelter has no room to place its latest writes in its log, and shows them from its outbox. After a repair, writes in the outbox were shown only once they had been placed.

**Fix.** At a start, and while it is full, a shelter shows each salvaged write whose whole past is in its log or is itself shown.

**Test.** The story `full-shelter-is-repaired` in `crates/lab/tests/stories/mended`. It failed before the fix.
