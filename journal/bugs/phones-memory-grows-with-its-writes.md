# A phone with 100,000 writes of its own used 140 MB

Status: open, partly fixed

**How it showed.** An independent tester, a model, filled a lone phone with 98,742 short sightings. It used 140 MB, against a target of 32 MB, and a list took 4 s.

**Cause.** The outbox kept about 500 bytes in memory for each write, in several B-trees, and each update that the cache lacked was kept decoded. A list made a map with room for a copy of every record, and looked through all unplaced writes for each record.

**Fix.** [The outbox's tables are packed](../a-phones-memory.md), and its writes are indexed by record.

**What is still so.** Memory still grows with what the disk holds, by about 350 bytes a write. The aim of 32 MB is not met.

**Cost.** Looking up an old write in a long outbox decodes up to 32 entries.

**Test.** The tests in `crates/replica/src/packed_map.rs`. No test measures the process.
