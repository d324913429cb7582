# A camp whose keepers are full seals every write as a segment

Status: fixed

**How it showed.** An independent tester, a model, posted a quarter of a small province's 2 MB phones to one camp, and found names at 3.9 times the limit. A trace of that run's seals counted 2,876 segments in 100 hours, of which 2,388 had ten updates or fewer.

**Cause.** A keeper that is too full for texts takes only segments, and members are shown only what the keepers have. So the hub sealed its log half a second after each write. Each of those segments then cost about 200 bytes on every link of the province.

**Fix.** In a divided fleet the hub sends such a keeper *drafts*, and leaves its own entries loose until a vehicle comes. [The design](../one-position-for-a-write.md#tiny-segments) has the figures.

**Cost.** A draft comes without its writers' separate proofs, which only a third loss would call for. A keeper that moves to another camp may pass its drafts on as they are.

**Test.** `crates/lab/tests/stories/editions/full-keepers-make-no-tiny-segments.story`.
