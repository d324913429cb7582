# Small and full phones at a border

**The problem.** Five hostile district worlds stalled for good: 135, 2173, 3013, 3130 and 940100. In each, the only way out of a district led through a phone with under 2 MB of disk.
We found the causes by printing every device's tables, vector, transit and unsettled bundles at the end of a world. New seeds then showed the later rows of this table.

| cause | rule | test |
| --- | --- | --- |
| An edition of bulky summaries took 224 KB, since they do not shrink when repacked | Such an edition is no larger than one segment | `an_edition_of_bulky_summaries_is_no_larger_than_a_full_segment` |
| A phone that is full of its own records has 3% of its disk for transit, which can be less than one edition | A segment that does not fit is carried in memory | `edition-larger-than-a-walkers-room` |
| A walker had no room for a bundle of 58 or 108 KB | A bundle that has been short of shelters for three days is carried in memory, with its segment | `bundle-larger-than-a-walkers-room` |
| A hub could neither follow its walker's log nor skip, and nothing was fetched for handhelds | The walker counts as stalled, and so fetches for every peer | World 3130 |
| A report that the log had not caught up with took the room for the phone's own writes | Reports give way to own writes | World 3130 |
| A full walker is no keeper, so hubs offered it nothing | It relays all the same, and carries answers in memory too | `only-walker-is-full` |
| A truck gave a full phone's write a new position at each pass, and the phone never heard that any was lasting | The truck reports the position that it has | `a_truck_does_not_give_a_write_a_new_position_at_every_pass` |
| No receipt releases an edition in transit, and a skipped segment was dropped before any shelter had it | The vector releases no segment. Editions were never pinned, [which was a bug](bugs/edition-in-transit-dropped-without-custody.md) | `an_edition_and_a_segment_in_transit_are_each_pinned_until_they_have_custody` |

**Why memory.** No receipt speaks of a copy in transit, so nobody counts on it, and a restart costs only another trip. Only a device with under 32 MB of disk does this, with at most 2 MB. In a fleet of one district, it carries only segments so.
We did not build the alternative, which carries one load in fragments over several trips. Each carrier on the way would have to track offsets for peers that it has never met.
A phone that restarts on every trip still cannot carry a load that is larger than its room.

**Each rule alone.** With the second, third, fourth or fifth rule switched off, its test failed. World 135 healed without the seventh. The first was not tried alone.

**Wrong guesses.** We took the edition's size for the whole cause, but a walker that is full stalls on editions of 200 bytes.
The first version of these rules also made more phones use transit, which exposed the early drop in the last row.

**Cost.** On `fork` seed 3, contacts moved 295.7 MB with these rules and 296.3 MB before, and the p95 times to find and to open were the same. That is one run each, and other changes lay between them.

## The probe of `fork` seed 3 that never opens

It is not a stall. A phone that had been posted to a remote camp of another district wrote it at hour 79, and the write was held back for the news that the phone had seen at home.
No chain of contacts could bring that news to the first shelter that showed the write before hour 129, and that shelter showed it at hour 137.
From there, the earliest chain to the asking shelter arrives at hour 232, which is when it was found. No round trip from that shelter to the first three that showed it ends before the run does, at hour 336.

The physical limit of 159 hours ignores causal order. To approach it, a held-back write would have to be handed from carrier to carrier until it met its past.
Every holder of such a write may place it, and those repeats are already costly in a province, so we did not build that.
