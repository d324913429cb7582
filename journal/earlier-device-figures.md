# Earlier figures of one device

These stood in the docs until [0.3.0 was timed](timing-a-release.md). They are of several older commits, and most were taken on a 32-core AMD EPYC that had three to four times as many runnable threads as cores, which is called the *busy* computer.

## One device

Ranges are of three alternating runs of release builds on 32 idle cores: the passes at `65c5f67c`, and the rest shortly before `a9e1feb`. The last two rows are single runs of development builds.

| | 0.1.0 | now | target |
| --- | --- | --- | --- |
| Useful share of a pass at 2 Mbps | 92% | 92 to 93% | 90% |
| At 20 Mbps with a 100 ms round trip | 45 to 48% | 91% | 90% |
| At 100 Mbps with a 10 ms round trip | 36 to 51% | 92 to 93% | 80% |
| CPU to take in a backlog of 20 MB | 0.8 to 1.2 s | **2.0 to 8.1 s** | half |
| Importing rosters, in times SQLite's CPU | 159 to 1,857 | 15 to 24 | 40 |
| Importing people, likewise | 144 to 213 | **36 to 58** | 40 |
| A phone's flash for one sighting | 55 KB, 3 syncs | **31 to 40 KB**, 1 or 2 syncs | half |
| An idle phone's packets and wake-ups a minute, beside a shelter | 340, 342 | 43, 53 | 60, 60 |

The passes are `floodline-lab pass --devices 20 --existing 2000`. The truck's news has 2,000 writers in both columns.
The backlog and the imports are from the benchmark's `device_speed.py`. The backlog's extra CPU goes mostly to matching names for pushes, and to the adaptive coder. The last row is `scripts/idle-trial PROGRAM 19 5`.
The journal has the detail on [fast radios](fast-radios.md), [flash](flash-wear.md) and [the battery](battery.md).

In one run of `scripts/join-many`, on loopback, 200 real processes joined one shelter with one code, and each had a sighting custodied within 20 seconds.

## Two million records

    floodline-lab intake --days 0 --names SCENARIO --keep
    tools/shelter-load.py target/release/floodline FOLDER --only search find public --clients 3 --seconds 3

The computer had three times as many runnable threads as cores, so only the CPU times mean much. Each row is the median of three runs. The last is of 100 misspelt names, in a development build and under a heavier load, in which a search took 9.5 ms.

| request | CPU | of that, on the replica's thread | what the target allows |
| --- | --- | --- | --- |
| Search | **7.3 ms** | 1.7 ms | 4 ms, for 1,000 a second on 4 cores |
| Find page | 15 ms | 4.5 ms | 20 ms, for 200 a second on 4 cores |
| A search from the web | **147 ms** | 36 ms | 8 ms, for 1,000 a second on 8 cores |

- Names are ranked on up to 8 cores. For that a shelter keeps its names and their postings in memory, at about 45 bytes each. Its memory was about 720 MB after a start.
- After a start, searches and people's pages answered within 2 s of CPU, and lists within 3.8 to 4.4 s of CPU in three starts, against a target of 5. The stored rows of the lists take about 100 MB of disk.
  The first start of each release builds those from every record, which took 12.7 s of CPU, and lists wait for that.
- An overloaded shelter works on two pages or searches for each core, and answers writes first. When more than 32 are waiting, it refuses those that have waited a second. The forms for a report and a sighting are never refused.
  Beside 800 clients, a write's p50 was 53 ms and its p99 **476 ms**, against a target of 50. The shelter was getting less than one core.

The sections on 21 days, five million records and several cores were measured before search was last redesigned and before lists were stored. Their times for searches, pages and starts have not been measured again.

## Twenty-one days of news

    floodline-lab intake --names SCENARIO --keep

One shelter and one handheld hub take in the news of 30,000 devices, and everything restarts daily. This run sent it as editions, and [cores have been run for two days](cores.md#the-checks). The names were
recombined from the `fork` scenario. This is one run, on the busy computer. [The lab's page](../docs/lab.md) says what it leaves out.

| day | updates | shelter's rows | its peak memory | search p50, p99 | handheld's bookkeeping | its peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 2.0 million | 485 MB | 447 MB | 16, 51 ms | 0.00 MB | 50 MB |
| 4 | 6.0 million | 835 MB | 749 MB | 17, 74 ms | 0.77 MB | 47 MB |
| 7 | 9.0 million | 1,098 MB | 717 MB | 19, 60 ms | 0.94 MB | 48 MB |
| 14 | 11.8 million | 1,352 MB | 628 MB | 15, 30 ms | 1.15 MB | 49 MB |
| 21 | 14.6 million | 1,605 MB | 656 MB | 27, 87 ms | 1.38 MB | 53 MB |

- Every search found its person, 1,760 of them on the last day. The p99 was under the target of 50 ms on 5 days of 22.
- A day takes only minutes in this trial, so the shelter restarts before its lists are ready. The next section has its memory with them.
- The handheld's certificates take another 4.4 MB of disk, so its bookkeeping is 5.8 MB against a target of 8. It still grew by about 0.03 MB a day in the last week.
- **The handheld misses its target of 32 MB of memory.** About 23 MB is the program's own pages, and 6 MB is certificates.

## Five million records

    tools/shelter-load.py target/release/floodline FOLDER --cores 28-31 --seconds 4

This is the shelter that the trial above left, on 4 cores of the busy computer, at a raised priority. It is one run, and the slower pages had only about 50 requests each.

| request | p50 | p99 | target | a second, with 1 and 16 clients |
| --- | --- | --- | --- | --- |
| Search | 16 ms | 45 ms | 50 ms | 57, 182 |
| Read | 4 ms | 12 ms | 20 ms | 250, 1,994 |
| Write | 7 ms | 16 ms | 20 ms | 171, 1,194 |
| Find page | 40 ms | 71 ms | 100 ms | 24, 48 |
| A person's page | 97 ms | **164 ms** | 100 ms | 11, 22 |
| The missing list | 59 ms | **137 ms** | 100 ms | 17, 25 |
| The same, filtered | 14 ms | 27 ms | 100 ms | 68, 114 |
| Search by description | 79 ms | **101 ms** | 100 ms | 13, 31 |
| Rosters, filtered | 14 ms | 96 ms | 100 ms | 56, 97 |
| Supplies, filtered | 8 ms | 20 ms | 100 ms | 125, 413 |
| Status | 1 ms | 7 ms | 100 ms | 622, 1,171 |
| Totals | 75 ms | 96 ms | 100 ms | 14, 67 |

- It answered 4.3 s after its start. It then spent under 264 s building its lists, and a list that is asked for meanwhile waits. After that it used under 1% of a core.
- The first count of the totals took 165 s.
- **Its memory was 1,050 MB once its lists were ready, and 1,224 MB at the end, against a target of 1 GB.** The trial's dates were ahead of the computer's clock, so it relearnt 21 days of models and not five.
- These records have no relatives or looks, so a search by relatives has not been timed at this size.

## Several cores, and a pass

These are from an idle computer. The shelter had 2 million records and 4 cores. Each figure is the median of three runs of `tools/shelter-load.py`.

| request | p99 with one client | a second, with 1 and 16 clients | gain; the target is 3 |
| --- | --- | --- | --- |
| Search | 19 ms | 119, 506 | 4.2 |
| Find page | 29 ms | 50, 106 | **2.1** |
| A person's page | 57 ms | 37, 91 | **2.4** |

During a pass (`floodline-lab device` on `valley-100`, with `--hours 16 --seconds 12`), the p99 of search, read and write was 31, **21** and **32** ms in one run, and
30, **35** and **28** ms in another. The targets are 50, 20 and 20. That shelter had only 58,000 updates. Requests from phones still wait while their hub decodes a segment.

## A headquarters

| `crowd` with | CPU a device | bytes a device, down and up | peak memory | from a way out to the first 100 sightings, p50 and p95 |
| --- | --- | --- | --- | --- |
| `--devices 1000` | 8.5 ms | 6.6 and 0.5 KB | 60 MB | 0.02 and 0.06 s |
| `--devices 10000` | 6.1 ms | 7.2 and 0.5 KB | 216 MB | 0.5 and 5.0 s |
| `--devices 10000 --seconds 1` | 6.7 ms | 7.2 and 0.9 KB | 228 MB | 30 and 90 s |

In the first two, the devices dial within a minute. These are single runs of a development build, on a 32-core AMD EPYC that was overloaded by other work. The CPU and the memory are the headquarters' own.
