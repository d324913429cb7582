# The baseline

**`8fe784c`** is the first commit that was seen to do all of the first step: a sighting crosses the valley on real processes, and `creek` and
`valley-100` score with no leaks and nothing left undone. Later versions are measured against it.

    floodline-lab run SCENARIO --out RESULT

Seed 1, one run each, on a virtual machine with 8 cores. Ratios are to the physical limit, by the benchmark's scorer.

| | `creek` | `valley-100` | `valley-1000` |
| --- | --- | --- | --- |
| Leaks; never found, opened or custodied | 0 | 0 | 0 |
| Find: ratio at p50, p95, p99 | 1.000, 1.000, 1.000 | 1.000, 1.000, 1.000 | 1.000, 1.000, 1.000 |
| Find: p95 | 32.7 h | 45.7 h | 48.3 h |
| Open: ratio at p95 | 0.672 | 0.784 | 0.911 |
| Custody away from a shelter: ratio at p95 | 1.000 | 1.000 | 1.000 |
| Writer told "lasting": p95 | 69.4 h | 64.2 h | 63.3 h |
| Bytes a flooded update | 18.6 | 10.2 | 13.5 |
| Run time | 12.7 s | 1,099 s | 1,158 s |

It did not yet keep every promise. `check` failed it on `valley-1000`, where a second shelter in a camp lacked the bodies of records that it had written, and
hostile worlds found the rest of [the bugs](bugs.md).
