# Timing a release against the last one

## The problem

The figures of one device came from many commits, and most were single runs on an overloaded computer. Nobody had timed all of them together, so speed could be lost unseen.
The docs gave 92% for a pass at 100 Mbps while the code gave 67%, and they gave search's rate from before two redesigns.

## The method

`tools/benchmark.py` runs every trial once, in about four minutes. We ran it on `c3f2551` (0.2.0) and `11d7417a` (0.3.0) in turn, three times each, on a virtual machine with 32 AMD EPYC cores and no other work. Both were glibc release builds.

One after another, the trials would take half an hour a run. So they run side by side, each lane on its own cores. They still share the disk, the memory and the caches, and SQLite's baseline for imports varied by nearly two to one.
The third run of 0.3.0 waited 43 s in all for its host's processors, against 1 to 5 s in the others. It is the worst run of most rows, and it is kept.

## Every run

Rows in bold are worse in 0.3.0, by more than the ranges. Requests are at 2 million records, with 16 clients. A simulation gives the same bytes and times in every run.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| `sim` of `fork` on 10 threads, user CPU s | 1469, 1506, 1491 | 1397, 1316, 1479 |
| Its contacts' MB | 336.5 | 306.9 |
| Its bytes for a flooded update | 11.6 | 10.4 |
| Its find p95 over the limit, by `score.py` | 1.101 | 1.015 |
| Its hours late at p95 | 27.2 | 4.9 |
| 40,000 writes return, s until custodied | none of three within 130 s of the trial's start | 12, 12, 12 |
| 15,000 at 2 Mbps, s | 185 209; the third was cut at 240 s from the trial's start | 82, 73, 66 |
| Its bytes for each write | 839, 811 | 312, 319, 319 |
| Searches a second | 79, 93, 92 | 555, 480, 375 |
| Find pages a second | 28, 22, 26 | 213, 193, 172 |
| People's pages a second | 27, 23, 31 | 95, 93, 87 |
| **Missing lists a second** | 54, 54, 52 | 39, 50, 40 |
| **Searches by description a second** | 33, 38, 39 | 30, 30, 25 |
| **Reads a second** | 6586, 6521, 5958 | 4349, 4966, 2902 |
| **Writes a second** | 3081, 2942, 3130 | 2282, 2476, 1886 |
| A search's CPU, ms | 19.7, 21.3, 19.3 | 7.4, 7.9, 9.2 |
| CPU after a start, s | 110, 116, 116 | 3, 4, 3 |
| The missing list after a start, s | 34.3, 36.2, 42.3 | 5.1, 4.7, 5.1 |
| The totals after a start, s | 6.0, 5.9, 6.9 | 2.9, 2.7, 2.8 |
| A write's p99 beside 800 clients, ms | 8470, 7754, 7407 | 56, 44, 31 |
| **A write's p99 beside an import, ms** | 1424, 1604, 1490 | 3015, 2869, 2869 |
| **That import of 30,000 guests, s** | 7, 8, 8 | 12, 12, 11 |
| 20,000 people meet 3,000 reports, CPU s | 16.4, 16.7, 15.1 | 13.3, 11.6, 14.7 |
| A handheld's summary, µs | 25, 27, 27 | 21, 19, 23 |
| **Pass at 2 Mbps, %** | 93.0, 93.0, 93.0 | 92.2, 92.2, 92.2 |
| Pass at 20 Mbps, % | 87.1, 87.9, 87.7 | 91.0, 90.4, 91.0 |
| **Pass at 100 Mbps, %** | 91.6, 92.6, 92.7 | 87.3, 90.1, 88.9 |
| **Backlog from writer to truck, CPU s** | 1.56, 1.66, 1.58 | 3.20, 3.07, 3.55 |
| **From truck to shelter** | 4.44, 4.26, 4.40 | 5.85, 5.48, 6.20 |
| **From writer to shelter** | 5.95, 5.52, 5.80 | 7.33, 7.50, 7.38 |
| Importing people, µs a row | 257, 335, 368 | 355, 362, 449 |
| **Rosters of 50** | 128, 134, 95 | 174, 145, 188 |
| **One roster of 1,000** | 136, 133, 98 | 155, 195, 188 |
| Flash for a sighting at two a second, KB | 20.7, 20.4, 20.4 | 20.4, 20.3, 20.4 |
| At one every 2.5 s | 38.7, 39.7, 38.9 | 37.9, 38.9, 38.9 |
| An idle phone's packets a minute | 43, 41, 42 | 39, 42, 42 |
| Its wake-ups | 61, 60, 60 | 60, 61, 61 |
| Searches are back after a hub crashes, s | 7.5, 8.3, 8.2 | 7.5, 7.7, 8.5 |
| Freezes | 9.2, 7.8, 9.4 | 7.6, 7.9, 7.7 |
| Hangs | 8.9, 9.9, 8.6 | 9.3, 9.0, 8.7 |
| **A read's p99 after the crash, ms** | 23, 12, 24 | 36, 43, 49 |
| **A write's** | 7, 9, 8 | 21, 20, 23 |

Apart from the pass at 100 Mbps, the causes of the bold rows were not traced. `secure_delete` added nothing to a sighting's flash.
`fork --draft` and `--migrate` are too long for this benchmark. One run of `scripts/idle-trial PROGRAM 19 5`, on a busy computer, gave 42 packets and 59 wake-ups a minute.

## The pass at 100 Mbps

A first benchmark, of `f9cbe280`, gave 68.7, 67.2 and 67.2%. The air was about 12% busy for the first three seconds, and then full.
A sender now codes each segment for its peer, one after another, where 0.2.0 had deltas ready. The coder was slower than the radio, and bundles wait until the summaries have gone.

| useful share, three alternating runs | 100 Mbps, 4 cores | 100 Mbps, 12 cores | 20 Mbps for 20 s, 4 cores |
| --- | --- | --- | --- |
| Deltas on every link | 58.9, 56.5, 62.8% | 69.1, 69.7, 74.3% | 87.4, 88.0, 88.1% |
| **Stored segments once the link has shown 3.2 Mbps** | 83.5, 88.7, 86.4% | 89.6, 91.1, 90.2% | 89.3, 89.5, 80.7% |
| Stored segments always | 88.9, 90.8, 89.2% | Not run | 89.7, 88.9, 87.9% |

We chose the second, since it leaves slow links, where bytes are scarce, as they were. Its cost is the first second, in which the link has not yet shown its rate. Thin links and links to a headquarters keep their deltas, since they may be metered.
The 80.7% is a dip to half the rate for about four seconds. It came in 2 of 6 passes without the change and 1 of 6 with it, and was not traced.

## What went wrong

- Every run after the first failed to import, at both commits. Each run starts from a copy of one shelter, and the command line remembers what a device has shown it. Giving each trial its own `XDG_STATE_HOME` ended the failures.
- 0.2.0 has no search from the web, so its trial of requests ends with a failure, after the other figures.
