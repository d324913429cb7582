# Hostile worlds of several districts

**The problem.** The ordinary worlds have one district, so they never make an edition. Their healing also sends every vehicle to every camp.
That makes each vehicle a border carrier, and would hide any rule that strands news inside a district.

**The design.** Stories gained routes. `hostile --districts` draws two to four districts in a tree, with a truck for each and one carrier on each border.
It plays the ordinary bursts between the rounds, strikes with one trouble or more, and heals along the routes for 20 days. A world takes about 3 CPU seconds.
The checker has one new rule: an edition is a summary that can be shown, and never a copy for custody or eviction.

**A wrong guess.** Most districts in the first worlds have fewer than three shelters. Such a district sends its slices abroad, so editions hardly matter there.
`--large` gives each district three. Only those worlds showed a keeper dropping a published slice before it was custodied (seed 1032), which has since been fixed.

**The first sweeps**, made just after receipts and parcels were confined to their districts:

| worlds | a write never gets its lasting copies | a summary never arrives | eviction | order or custody |
| --- | --- | --- | --- | --- |
| 100, from seed 0 | 11 | 1 | 0 | 0 |
| 100 with `--large`, from seed 1000 | 7 | 0 | 1 | 0 |

In a few more, the writer is never told how far its write has got. Most failures involve a carrier that changes district, a link made only by walkers,
or a district with few shelters. Another 20 days of healing mended none of the six that were tried. `province.rs` in the lab's tests keeps the seeds.
Shrinking seed 29 removed its districts altogether, and left `mended/body-two-phone-camps-from-a-shelter.story`.

**Planted bugs.** A peer is fed in log order, which hides a missing dependency. So the two bugs that drop one also let newer items overtake editions.
Two stories were too weak at first. A posted keeper hands over its own slices, so its writes never wait. And in the story with a waiting write,
the bug that replays an edition to a cache did no harm, so that rule has a story in which the phone only reads.
