# Out of range, a search missed a person whom the phone could still read

Status: fixed

**How it showed.** An independent test on plain processes found that a phone found a person, left its camp, and could then read her record but not find it.

**Cause.** Searches and lists covered the records that the phone had written, and not its cached copies.

**Fix.** They cover every copy that a read would show.

**Cost.** A search with no shelter in range keeps the names of up to 8,192 more records in memory.

**Test.** The story `crates/lab/tests/stories/mended/found-again-out-of-range.story`, which fails at `0d8df1a`.
