# Texts never left a camp that only a walker serves

Status: fixed

**How it showed.** In `gorge --porters --updates-per-day 100000 --write-hours 60 --hours 264 --seed 1`, 2,036 of 40,933 texts had not left their camp eight days after the last write.
The passes had room: the walker's 11 visits could each move 32 to 89 MB. With a quarter of the load, of the records and of the phones' disks, 401 of 10,276 stayed.

**Cause.** There were two, both at the hub.

1. When a hub and its keepers fill up, they step aside and keep their bundles. The new hub declines a bundle that three members hold, since members take those to vehicles themselves. But members never link to a walker.
   The hub's exception for bundles that had waited 12 hours needed news from a vehicle, and 40% of the disk free.
2. The hub had dropped those bundles' segments, once three shelters had the summaries. It could then neither verify nor pledge the bundles. Only a log with editions asked for a segment along with its bundle.

**Fix.** `bodies/camp_backlog.rs` has the one rule. During a visit from another camp's phone, the hub has its members offer their overdue bundles again, and makes room for as many as leave it short of full.
Where vehicles come, it does the same for bundles that are 48 hours old. A phone in any fleet takes a segment again with a bundle that is not yet at three shelters.

| At a quarter of the size | Texts that never left | Writes never custodied |
| --- | --- | --- |
| Before | 401 | 2,657 |
| With the first fix | 188 | 1,095 |
| With both | 0, and `check` passes | 0 |

The slowest text then took 89.5 hours to leave. The first version had members offer again at every visit, even when the hub would decline the same bundles. `what_a_handheld_keeps_about_the_fleet_levels_off` failed with it,
whether or not the hub took any backlog, so members are now invited only for bundles that were waiting for a visit. The table was measured before that change.

At full size, at `03a4d223`, seed 1 has all 40,933 texts out of their camp (the last after 69.9 hours) and at three shelters (82.9 hours), and all 300 probes opened.
`check` there breaks only `About`, once: a phone showed its own sighting, and five seconds later called its subject unavailable. That was not traced.

**The third cause.** With every phone full, the walker was itself full from its third visit. The hub had given it third copies of its members' latest writes, which nobody could place before the earlier ones.
It could never let go of them, and a full walker cannot take over as the hub, which is how the members' earlier writes get positions. We had expected to need links from members to the walker, but a walker with a large disk showed that room was enough.
A phone now gives another camp's old writes that it cannot place at most a sixteenth of its disk. In the story, 19 of 100 sampled texts reached the shelter before, and all do now.

A visitor also took over only after 45 seconds, so with visits of 30 seconds the same 81 texts stayed. A camp whose hub is full now joins a visitor that has room after 5 seconds, and all 100 leave.

**Cost.** A full camp elects a hub again after each such visit. An old write that no hub can place may get its third copy later, if the only visitor's share is used.

**Test.** The stories `walker-takes-what-full-members-hold` and `walker-joins-a-camp-whose-members-are-full` show the first cause, and `full-hub-passes-nothing-to-a-walker` and `full-camp-passes-nothing-to-a-hurried-walker` the third. No story shows the second, or the rule for 48 hours.
