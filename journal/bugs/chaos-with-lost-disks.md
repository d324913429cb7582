# On a patchy radio with lost disks, devices lacked their own writes

Status: fixed

**How it showed.** An independent test ran 44 devices under load and faults, with one laptop rolled back and one phone wiped. Own writes were missing after a lost disk, full phones were stale, and some reads took 3 seconds.

**Cause.** The first two are [own records after a lost disk](lost-disk-forgets-own-records.md) and [the full phone](full-phone-stale-count.md). Once those were fixed, the rolled-back laptop still showed its own text as pending, until a truck brought it.

**Fix.** See those entries. The session that wrote the text is now told to wait for it. A read still waits up to 3 seconds for a hub that does not answer, and then answers from the device's own disk.

**Test.** The story `own-text-is-never-pending` in `crates/lab/tests/stories/mended`, which fails at `0d8df1a`.
