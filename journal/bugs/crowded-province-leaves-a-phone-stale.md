# In a province of small, busy phones, one phone is still stale after 300 hours

Status: open, partly fixed

**How it showed.** An independent tester, a model, ran this with no faults, and nine clauses broke:

    make_scenario.py fork SCENARIO --draft --districts 3 --camps 5 --shelters 3 --handhelds 24 \
        --trucks 2 --drones 1 --people 200 --handheld-mb 2 --prose-percent 50 --pass-kbps 50 \
        --updates-per-day 20000 --records 200 --write-hours 42 --hours 300 --probe-hours 30 42 --probes 200

These are one run each. The last column has many changes together, of which placing each write only once probably matters most.

| | 0.3.0 | `e25ab54a` | with [rescues that resume](rescue-never-fits-in-a-pass.md) alone | `c09a62e8` |
| --- | --- | --- | --- | --- |
| Median find, over its limit | 3.9 | 5.3 | 5.1 | 1.3 |
| `Arrives` | 302 | 8,460 | 7,188 | 0 |
| `Identical` | 489 | 1,888 | 1,835 | 24 |
| `WholeAtThree` | 1,368 | 1,515 | 1,479 | 0 |
| `OwnRoom` | 531 | 267 | 187 | 0 |
| `OwnWrites` | 90 | 101 | 103 | 3 |
| `Dependencies` | 4 | 0 | 0 | 0 |
| `About` | 8 | 9 | 9 | 3 |
| `Remade` | 2,221 | 3,742 | 3,292 | 2 |
| `Running` | 12,896 | 19,623 | 19,648 | 451 |

**What is left.** The first failures of `Identical` and `OwnWrites` are both on the phone `v1h3`. Its log has 39,200 positions and its cache 22,498, so it needs a vehicle to refresh it. It has room, and asks to the end, but takes no refresh. Other phones asked up to 40 times before one came. In all there were 400 requests and 46 refreshes, of which 19 were not taken, and the last four of those did not fit.

We did not trace why the vehicles do not answer. Either a vehicle lacks both the old updates and a copy of some record, or the camp's hub keeps it busy until the pass ends. `About`, `Remade` and `Running` were not traced.

**Test.** None. The run takes about 12 minutes of processor.
