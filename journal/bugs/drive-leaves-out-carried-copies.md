# A drive left out the copies that a device only carried

Status: fixed

**How it showed.** Independent tests of custody and of the operator's tools filled drives at a lost phone's neighbour, at a full truck and at a nearly full drone. `fill` reported a complete drive each time. One lacked the last copies of 8 of 40 sightings, and the drone's gave 87 texts where its radio gave 140.

**Cause.** Drives, handovers, repairs and the checker each had a list of the places where writes are kept. Second copies and copies in transit were added later, in a table of spares, and joined none of the lists.

**Fix.** `inventory/` has the one list. `CopyKind::of_row` matches on every table, and `SharedKey` on every key of the shared table, so neither can gain a variant without saying whether it is a copy. A second copy that has no text goes as a signed summary, which the taker places without its body. `take` now finishes all its rounds of segments before it places any loose write, since the inventory's order is not always the log's.

Moving these copies to tables of their own was considered. It would need a migration on devices that are full by definition, so the keys stayed as they were.

**Cost.** The drive's format is unchanged. A carrier's drive can now have a bundle whose segment the taker lacks, and `take` then exits 1 and says that it must wait. `take` reads a box that has loose writes once more than before. Speed was not measured.

**Test.** `a_drive_has_every_kind_of_copy` and `a_second_copy_without_its_text_still_brings_the_name` in `crates/replica/src/inventory/tests.rs`.
