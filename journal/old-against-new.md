# The baseline against later commits

These are figures of past runs, which show what the work after the baseline, `8fe784c`, gained and cost. Every commit here is older than `d0c3401`,
and "passes" is the verdict of the checker as it was then. [The results](../docs/results.md) explain the columns, and have the current figures.

## The main job

Each row is one run. The runs shared 32 cores with other work.

| | commit | find p50, p95, p99 | find p95 | worst shelter, origin | other updates, worst p95 | open p95 | far custody p95 | bytes an update | took | `check` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| *target* | | *1.05, 1.05, 1.10* | | *1.25* | *1.05* | *1.0* | *1.15* | *20* | *30 min on 32 cores* | |
| `valley`, `sim`, seed 1 | `b73c6dc` | 1.000, 1.000, 1.000 | 49.1 h | 1.00, 1.01 | 1.004 | 0.79 | 1.000 | 19.6 | 14 min on 10 | passes |
| | *baseline* | 1.000, 1.000, 1.000 | 49.1 h | 1.00, 1.00 | 1.022 | 0.97 | 1.000 | 18.9 | | fails |
| seed 2 | `b73c6dc` | 1.000, 1.000, 1.001 | 66.6 h | 1.00, 1.01 | 1.023 | 0.83 | 1.000 | 18.1 | 8 min on 10 | passes |
| | *baseline* | 1.000, 1.000, 1.001 | 66.6 h | 1.00, 1.00 | 1.014 | 0.92 | 1.000 | 17.0 | | fails |
| seed 3 | `b73c6dc` | 1.000, 1.002, 1.003 | 61.8 h | 1.03, 1.07 | 1.016 | 0.84 | 1.000 | 18.8 | 7 min on 10 | passes |
| | *baseline* | 1.000, 1.002, 1.003 | 61.8 h | 1.03, 1.07 | 1.013 | 0.98 | 1.000 | 17.9 | | fails |
| `valley-1000`, **`run`**, seed 1 | `b73c6dc` | 1.000, 1.000, 1.000 | 48.3 h | 1.00, 1.00 | 1.002 | 0.81 | 1.000 | 14.0 | 30 min, shared | passes |
| | *baseline* | 1.000, 1.000, 1.000 | 48.3 h | 1.00, 1.00 | | 0.91 | 1.000 | 13.5 | 19.3 min on 8 | fails |
| seed 2 | `4636e6e` | 1.000, 1.000, 1.001 | 67.0 h | 1.00, 1.03 | 1.008 | 0.81 | 1.000 | 13.2 | | passes |
| seed 3 | `4636e6e` | 1.000, 1.000, 1.000 | 62.2 h | 1.00, 1.00 | 1.007 | 0.86 | 1.000 | 13.6 | | passes |

## Under strain

`valley-1000`, seed 1, `sim`. The baseline's figures are in brackets. It fails `check` in every row that it finished.

| variant | commit | find p95 | target | other updates, worst p95 | open p95 | far custody p95 | `check` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--reroute` | `b73c6dc` | 1.000 (1.000) | 1.05 | 1.001 (1.010) | 0.80 (0.94) | 1.00 (1.00) | passes |
| `--depots 2` | `b73c6dc` | 1.000 (1.000) | 1.05 | 1.002 (1.002) | 0.76 (0.77) | 1.00 (1.00) | passes |
| `--faults`, and then `floodline-lab strike`, which destroys a laptop in its busiest hour | `b73c6dc` | 1.009 (1.009) | 1.15 | 1.011 (1.019) | 0.81 (0.98) | 1.01 (1.00) | passes |
| `--updates-per-day 600000` | `4636e6e` | 1.004 (1.004) | 1.15 | 1.020 (1.031) | 0.86 (1.04) | 1.00 (1.13) | passes |
| `--updates-per-day 900000 --hours 400` | `8c26674` | 1.066 | | 1.159 | 0.91 | 1.02 | passes |
| `--updates-per-day 1500000 --write-hours 48 --hours 400` | `8c26674` | 1.273 | | 1.318 | 0.95 | 1.76 | passes |
| `--whole --hours 720` | `8c26674` | 1.025 (1.006) | 1.15 | 1.060 (1.130) | 0.92 (1.09) | 1.27 (3.14) | passes |
| `--short-passes --hours 720` | `4636e6e` | 3.82 | an overload | 4.17 | 2.09 | 3.93 | passes |

The baseline crawled under a backlog. We stopped it at hour 116 of the run at 900,000 and hour 98 of the short passes, after more than 3 hours of CPU each, and did not finish the run at 1,500,000.
Its `--whole` is with `--hours 200`, when 19% of its writers had yet to be told "lasting". It found probes sooner there than `8c26674` did, and everything else later.

## Single passes, and walkers

In a real 30-second pass, the baseline's first useful byte came after 0.74 s, and 90.3% of the pass was useful. At `b73c6dc` those were 0.53 to 0.59 s and 93.1%.
With no vehicle, two walking responders took a camp's writes to custody in 14.8 hours at p95 in the baseline, and in 14.1 at `b73c6dc`.

## Alternating runs

Each pair ran alternately, on a 32-core virtual machine that ran nothing else. CPU is as its host measured it.

| `floodline-lab run` on `creek --seed 11 --updates-per-day 12000` | the baseline, `8fe784c` | `4636e6e` |
| --- | --- | --- |
| Run time | 37.2, 37.9, 37.3, 37.1 s | 48.6, 49.8, 47.9, 51.7 s |
| CPU | 172, 173, 173, 168 s | 220, 223, 213, 232 s |
| Find, open and far custody: p95 ratios, in every run | 1.000, 0.761, 1.000 | 1.000, 0.758, 1.000 |
| The writer told "lasting": p95, and the slowest | 40.0 h, 52.3 h | 32.4 h, 40.0 h |
| Bytes over contacts | 21.6 MB | 25.8 MB |

| `floodline-lab sim` on `valley`, seeds 1, 2 and 3 | the baseline | `e0af497` |
| --- | --- | --- |
| Run time | 309, 249, 253 s | 317, 248, 284 s |
| CPU | 5,390, 4,369, 4,432 s | 5,691, 4,427, 4,171 s |
| Memory | 28 to 29 GB | 33 GB |
| Open: p95 ratio | 0.97, 0.92, 0.98 | 0.79, 0.83, 0.84 |
| The writer told "lasting": p95 | 68.2, 84.0, 87.7 h | 56.1, 72.9, 59.9 h |
| Bytes over contacts | 3,960, 3,710, 3,813 MB | 4,769, 4,625, 4,640 MB |

**On real processes `4636e6e` ran 32% slower than the baseline by the medians and took 29% more CPU, and it moved about a fifth more bytes**, nearly all of them bodies. It found no sooner, since the baseline was already
at the limit. What it gained was the mended bugs, and records that opened and became lasting sooner.
