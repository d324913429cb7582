# Beyond fixed bounds, a past or a record can no longer be named exactly

Status: open, tried

**How it showed.** These are what is left of [the busy count](busy-count-stays-stale.md) and [the waiting sighting](sighting-waits-for-unrelated-loss.md). We found them by reading the fixes. After a flood, a write can wait for a lost update that its phone never showed, if the phone had shown over 4,096 writers since its last write. The bound is 256 on a laptop, and in the pasts that logs keep for slices that are blocked. A phone's copy of a record with over 1,024 editors stays stale until it carries on, if it has a lost edit that the phone cannot list.

**Cause.** Naming these exactly takes an entry for every run of every device, in every record and write.

**Fix.** A phone's bound [was raised from 256](sighting-waits-after-reading-many-writers.md). A finite disk needs some bound, since a phone can read without end and never write. For records, we first named every writer up to 1,024. A busy record then grew with each restart, which `a_busy_record_does_not_grow_with_its_edits` forbids, so we kept 4 for each device. A vehicle now refreshes a record that names no editors in three cases: it has no news for that record, the phone's tail lists the edits in the lost places, or the numbers of updates show that there were none. A tail covers places that were on fewer than three disks, up to 64 edits. In what is left, the phone has a sum that includes an edit whose id it has forgotten, and a vehicle cannot tell whether an edit that it would send is that one.

No encoding removes these bounds. A phone can be shown any subset of the writers, and each restart of any device adds a writer, so telling all such pasts apart takes a bit for each writer, without limit. A past of bounded size must therefore sometimes name less than was shown, which breaks the promise of order, or more, which is this bug. The same goes for the edits in a record. For pasts there is one way round, which has not been built: a phone could make an empty write whenever its past is full. That is a new kind of update for every device to carry, and it would help only after the loss of places that were never custodied.

**Test.** `known_bug_a_past_of_over_four_thousand_writers_is_named_by_its_places` in `crates/replica/src/client/history.rs`, and `known_bug_a_record_with_over_a_thousand_editors_cannot_name_them` in `crates/record/src/again.rs`. The tests in `crates/replica/src/member/rescue/mod.rs` show what a vehicle can and cannot refresh.
