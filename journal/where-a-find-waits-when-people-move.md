# Where a find waits when people move

The method is that of [the earlier table](where-a-find-waits.md): each run is `floodline-lab sim` at full size with seed 1, and the *limit* is the earliest arrival over the scenario's own contacts with unlimited bandwidth and no computing.
The machines are the shelters, and one has finished when a search there finds the sighting. Each cell is the measured hours from the write, and then the limit's.

`island` is a full camp with no laptop that must drain once its road opens. *Crowds* is a small province of busy 2 MB phones that change camps:

    make_scenario.py fork SCENARIO --draft --districts 3 --camps 5 --shelters 3 --handhelds 24 \
        --trucks 2 --drones 1 --people 200 --handheld-mb 2 --prose-percent 50 --pass-kbps 50 \
        --updates-per-day 20000 --records 200 --write-hours 42 --hours 300 --probe-hours 30 42 --probes 200

## Before the work on speed

These are of `e25ab54a`, on a very busy computer.

| run | p95 over the limit, and hours late | typical sighting: half of the shelters | 90% | the last | slowest 1% of sightings: the last | bytes an update | CPU seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fork` | 1.015, 4.9 | 41 / 40 | 65 / 65 | 79 / 79 | 140 / 140 | 10.2 | 1,550 |
| `fork --migrate` | 1.164, 39.6 | 44 / 34 | 75 / 61 | 91 / 79 | 151 / 142 | 21.1 | 2,670 |
| `fork --untidy` | 1.103, 28.7 | 49 / 46 | 85 / 77 | 102 / 90 | 141 / 136 | 15.3 | 1,880 |
| `island` | 1.797, 60.0 | 25 / 24 | 34 / 32 | 34 / 32 | 120 / 71 | 64.2 | 730 |
| Crowds | A median of 5.3, and 473 of 1,664 never found | 104 / 23 | Never / 38 | Never / 38 | Never / 58 | 127.3 | 670 |

| until 90% of the finds were made | `fork` | `--migrate` | `--untidy` | `island` | Crowds |
| --- | --- | --- | --- | --- | --- |
| A vehicle was in range of a camp | 0.41% of the time | 0.41% | 0.42% | 0.13% | 0.65% |
| It was sending or receiving | 0.10% | 0.16% | 0.14% | 0.09% | 0.21% |
| Passes that were 95% full | 24% | 54% | 53% | 39% | 53% |
| Of the wait of the first 90% of finds, the share beyond the first vehicles that could have brought it | 2% | 16% | 6% | 34% | 70% |
| The same for the last 10% | 3% | 24% | 12% | 58% | 84% |

A simulated device computes for under 0.001% of the time, and its disk takes no time.

**Why the last were last.** These runs have no faults, and no device was slow. By `floodline-lab late`, a journey loses 0.45 hours in `fork`, 11.4 in `--migrate` and 30.6 in `island`, nearly all at full passes.
In `island`, 28.9 of those are at the cut-off camp itself. In `--migrate`, the worst tenth also lose 9.5 of their 55.6 hours at one laptop that has moved, with room to spare.

**What follows.** Devices wait for room in a pass, so the work is to put fewer bytes ahead of a name.

**The fixes before this had cost speed, and nobody had measured it.** On 0.3.0, `island` has 1.753, 54.7 hours and 60.8 bytes, and Crowds has a median of 3.9, 109 never found and 109.5 bytes.

## After

These are of `c09a62e8`, on other machines of 8 cores, so the CPU seconds are only roughly comparable. The entries on [one position for a write](one-position-for-a-write.md), [a cut-off camp](a-cut-off-camp.md) and [short forms](short-forms.md) have the changes' gains apart.

| run | p95 over the limit, and hours late | typical sighting: half of the shelters | 90% | the last | slowest 1% of sightings: the last | bytes an update | CPU seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fork` | 1.022, 4.9 | 41 / 40 | 65 / 65 | 79 / 79 | 140 / 140 | 10.0 | 1,390 |
| `fork --migrate` | 1.070, 20.8 | 39 / 34 | 66 / 61 | 83 / 79 | 142 / 142 | 16.6 | 2,290 |
| `fork --untidy` | 1.111, 28.7 | 48 / 46 | 85 / 77 | 102 / 90 | 150 / 136 | 15.7 | 1,820 |
| `island` | 1.383, 48.0 | 25 / 24 | 34 / 32 | 34 / 32 | 91 / 71 | 53.8 | 650 |
| Crowds | A median of 1.31, and all found | 31 / 23 | 56 / 38 | 56 / 38 | 152 / 58 | 67.6 | 440 |

| until 90% of the finds were made | `fork` | `--migrate` | `--untidy` | `island` | Crowds |
| --- | --- | --- | --- | --- | --- |
| A vehicle was sending or receiving | 0.09% of the time | 0.14% | 0.13% | 0.08% | 0.21% |
| Passes that were 95% full | 21% | 46% | 48% | 32% | 41% |
| Of the wait of the first 90% of finds, the share beyond the first vehicles that could have brought it | 2% | 8% | 6% | 22% | 22% |
| The same for the last 10% | 4% | 12% | 13% | 46% | 74% |

| other runs | before | after |
| --- | --- | --- |
| `fork --migrate`, seed 2 | 1.303, 63.3 | 1.100, 30.1 |
| `fork --migrate`, seed 3 | 1.344, 62.6 | 1.232, 51.4 |
| `fork --linked 33` | 1.019, 0.4 | 1.036, 0.4 |
| `fork --untidy`: records that are not whole at the end | 1,111 | 953 |

**What got worse.** The p95 of `fork`, `--untidy` and `--linked 33` is 0.6 to 0.8 hours later, though the hours late are the same. Each is one run, and we have not found which change did it, or how far a harmless change moves it.
In all three seeds of `--migrate`, [a phone now calls a record that it has edited unavailable](bugs/moved-phone-cannot-read-what-it-edited.md).

**What stands in the way.**

| target | what stops it |
| --- | --- |
| `--migrate` at 1.08 and 24 hours, on seeds 2 and 3 | It has not been traced. The changes were worked out on seed 1 |
| `island` at 36 hours | It would take [about 378 KB through one pass of 375 KB](a-cut-off-camp.md) |
| `basin` at 1.06 and 20 hours | Its starved passes would have to shrink by 28%, and [under the signatures that 0.3.0 can verify, about 15% is possible](what-a-core-costs.md). That 15% was not built |
| `--untidy` with under 900 records not whole | Its worst border [needs 9.6 MB and has 9.3](short-forms.md) |
