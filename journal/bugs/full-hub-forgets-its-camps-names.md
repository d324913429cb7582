# A camp of full phones could not find its own people

Status: open, partly fixed

**How it showed.** An independent tester, a model, had five phones with no laptop write until they were full. No neighbour then found a sighting that had been logged there minutes earlier, although the reply said that it covered the camp's own records.

**Cause.** To make room for its own writes, a phone shrank its index of names with no lower limit. A trim also kept a camp's own names only while their records were still in the index, and records are given up first.

**Fix.** Once a phone's own writes have had their promised room, its names keep 1% of the disk. In one measurement 63,677 names took 885 KB, so that is about 40,000 on a phone of 64 MB. A trim keeps the camp's own names even when their records have gone, unless they have been corrected since.

We also kept 2% of the disk for records, so that a hit would come with its status. The story `full-hub-passes-nothing-to-a-walker` then failed, and passed with no such floor, so only the names stay.

**What is still so.** A hit at such a hub may be a bare name. And a write that no hub has had room to place is found only on its writer's phone, and the reply does not say so. Putting the search to the members would not be safe: such a write depends on its writer's earlier unplaced writes, which the asker could not be shown.

**Cost.** A full phone refuses its own writes up to 1% of its disk sooner.

**Test.** `a_hub_that_has_written_until_it_is_full_still_finds_its_camps_people`, in `crates/replica/src/storage/eviction.rs`. The story `unplaced-sighting-is-not-found` is expected to fail.
