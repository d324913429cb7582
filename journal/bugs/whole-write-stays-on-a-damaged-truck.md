# A write stays on a truck once damage has taken its signature and the segment before it

Status: open, partly fixed

**How it showed.** In the simulator, with 1 of the seeds 1 to 40, the story `small-camp-drowns-and-its-truck-is-damaged` ended with a write that only the truck held. It takes four losses: both devices of a camp, and two rounds of damage on the one truck that has its news.

**Cause.** The first damage takes the segment before the write's, so no log can take the write where it is. The second takes all of `Table::Pasts`, which had the write's own signature and dependencies, so it cannot be given another position either.
That leaves the truck as in [the bug in which those rows never cross](writes-behind-a-lost-update-stay-put.md).

**What is fixed.** No command could read such a write, so the report had to be made again from memory. `repair/unsigned.rs` now lists it as stranded once the device has been blocked for 24 hours, and `status` counts it. `floodline stranded --write-again` makes a flagged write of it under the record's own id, with its text. Amounts count once if the original turns up. The stand-in has only the say of the vehicle that wrote it.

**What is left.** Nothing says whether the write depends on the lost segment, so only a person may have it shown. Until then it is on one disk, which is why the story still breaks `Remade`. Shelters could keep the segment too, but a log stores none that it cannot admit, and an orphan makes a shelter's drives incomplete and its marks doubted. That was considered and not built. A second copy of `Table::Pasts` would only make the case rarer.

**Test.** The story `open/whole-write-stays-on-a-damaged-truck` is expected to fail. The tests in `crates/replica/src/repair/unsigned.rs` show the rescue.
