# A repaired phone can show a new session an older count for a moment

Status: open, not tried

**How it showed.** In an independent test of the repairs, a phone beside its laptop read 100, as whole, for 0.4 seconds, after it had shown 70. Its old session was not shown that.

**Cause.** By reading, a salvaged write looks [stranded](bug-stranded-write-hides-its-record.md) until the hub has brought the write before it, and is not waited for.

**Fix.** None yet.

**Test.** None.
