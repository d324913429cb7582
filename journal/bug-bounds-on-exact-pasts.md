# Beyond fixed bounds, a past or a record can no longer be named exactly

Status: open, tried

**How it showed.** These are what is left of [the busy count](bug-busy-count-stays-stale.md) and [the waiting sighting](bug-sighting-waits-for-unrelated-loss.md). We found them by reading the fixes. After a flood, a write can wait for a lost update that its phone never showed, if the phone had shown over 256 writers since its last write. A phone's copy of a record with over 1,024 editors stays stale until it carries on.

**Cause.** Naming these exactly takes an entry for every run of every device, in every record and write.

**Fix.** We first named every writer up to 1,024. A busy record then grew with each restart, which `a_busy_record_does_not_grow_with_its_edits` forbids, so we kept 4 for each device.

**Test.** The story `sighting-after-reading-many-writers` in `crates/lab/tests/stories/open`, and `known_bug_a_record_with_over_a_thousand_editors_cannot_name_them` in `crates/record/src/again.rs`.
