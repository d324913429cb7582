# A handheld's memory, and how far back it remembers names

**The problem.** In `floodline-lab device` on `valley`, a keeper took 37 to 48 MB and a handheld hub 47, against 32. We ran those processes under heaptrack.

| at a peak | MB | what was done |
| --- | --- | --- |
| The program's own pages. Nearly all of its code was resident, even when idle | 15.7 | Cold crates are built for size, and SQLite without its extensions: 13.3 |
| Rows of the index deleted in one commit | 13.6 | 8,192 rows a commit |
| Sealing 4 MB of loose entries | 12 | Sealed at 2 MB, and parcels are compressed with a smaller table |
| Updates waiting to be folded. Each record's list began with room for four | 6.7 | Room for one; at most 1,000 are left waiting |
| Which member keeps which record, in a tree | 5.3 | Sorted lists: 1.6 |
| Updates gathered for 199 members, 128 KB for each | 5 | 640 KB for all |
| Making a block of 65,536 names | 3.3 | Blocks of 16,384 on a small disk |
| SQLite's cache | 2.5 | A quarter of it |
| What glibc kept after it was freed | about 3 | One heap, and a fixed threshold for large blocks |

| peak MB, one run each | hub | keeper | member |
| --- | --- | --- | --- |
| Before | 46.7 | 36.8, and 48.1 beside a laptop | 19.5 |
| `--release` | 31.7 | 25.9, and 30.8 beside a laptop | 16.2 |
| `--profile handheld` | 28.8 | 22.8 | 13.0 |

Linking the whole program at once saves 2.7 MB of file by itself, but takes over four minutes, so it has a profile of its own. Folding identical functions saved 0.2 MB, and
building the replica for size little more, so neither was kept. Emptying the whole index, as a keeper does when it skips ahead, is still one commit, and the trial does not reach it.

A shelter that fell 100,000 updates behind used to stop and fold them all, which once took 5 seconds. It now folds as many as it takes in.

## Three days of names

`floodline-lab recall` on `valley-1000 --write-hours 192 --hours 360`, before the changes below: of the names that could have come, camps with no laptop listed 329 of 330
that were under three days old, 181 of 210 from the fourth day, and 102 of 210 from the fifth. Nine in ten of the first were only leads, without status and place.
That left no slack, so a handheld's pages of names are now compressed: 33.3 bytes a name instead of 39.5, and a search takes 4.2 ms instead of 2.8.

In that run 40 of 134 searches that were sent out never came back. An ask travels ahead of the summaries, so a shelter could answer as of a vector that was below
the asker's floor by the time that the report was home. The report was then dropped, and the names were not asked for again. We take that to be the cause, but did not
catch it in the act. A shelter now answers once the vehicle has given it all its summaries, a stale report is asked for again, and a camp may send out more than 32 names between two passes.
In a shorter run (`--write-hours 132 --hours 260 --records 50000 --handhelds 450`, asked at hour 120), 115 of 116 came back, in 19.8 hours at the median and 48.2 at p95.
That run ends before the hubs' floors rise far, so it does not prove the mend.
