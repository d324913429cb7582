# The whole province, and the last full-size runs

## The questions for many machines

1. Can `province --faults` be played for all its 21 days of writes, how late are its finds, and does `check` pass? [The estimate](pooled-indexes.md) is 300,000 CPU seconds and 400 to 600 GB, with
   12 GB more on each host, so one machine cannot say. The smallest cluster that holds it is 36 machines of 8 cores and 32 GB. `basin --faults` is played first, on four, while one machine makes the scenario.
2. Do the valley's figures still hold, now that cores, the link coder and encryption have come? `valley-1000` needs 18 GB and two CPU hours, and a run of real processes needs a machine with nothing else on it.
3. Do cores serve 30,005 devices as well as editions did? That run of two days of writes is repeated on 30 machines, and the 21 days are played at a fifth of the load if the full load cannot be.
4. What does each change of this release gain at full size, and what are the final figures? These are the runs of [the last table](where-a-find-waits.md), side by side.

## The full load was started twice, and stopped

| attempt, with `--index-one-in 20` on 36 machines | commit | reached | CPU | memory |
| --- | --- | --- | --- | --- |
| `province --faults` | `1202f545` | Hour 95 of 816, after 22 minutes | 214,000 s | 897 GB, and up to 29 GB on a host |
| The same with `--records 200000 --prose-percent 10` | `cef0ae3a` | Hour 58, after 8 minutes | 65,000 s | Not recorded |

`cef0ae3a` was a trial merge of `9a9e24a0` and `81e9b76c`, and is not in this history.

**The estimate was wrong by a factor of three or more.** The first attempt had used 71% of the estimated CPU for about 4 of the 12.6 million updates, and those had not spread yet. From hour 61 to hour 95 it took 20 seconds an hour,
so the writes alone would have needed over two more hours. Each host took 12 GB for the 2 million records of the start, and grew by about 3 GB for each million updates, so it would have ended at 45 GB or more. We gave each host swap, which it had not yet needed.

**We guessed that texts and their backlogs were the cost, and they are not.** The second attempt had a tenth of the prose, and was only a quarter quicker to hour 52. Two profiles of 15 seconds near that hour show why:

| share of the host's time | a district's host | the trunk road's host |
| --- | --- | --- |
| The coder's functions among the top 24 to 32 symbols | 21% | 26% |
| Of which `Speller::code` | 13% | 10% |
| The allocator's, which the coder's models also use | 6% | 7% |
| Idle | 14% | 18% |

No other function reached 4%. The estimate was made before [each link coded summaries against its own past](priming-the-coder.md). A segment used to be coded once, and now it is coded at each of its thousands of hops.
That is real work, which the bytes on each link depend on, so the simulator cannot share it. Playing the full load needs about a million CPU seconds and 1.6 TB, by extrapolation, or a model of the coder's sizes in place of the coder.

## `basin --faults` cuts a camp off

At `f9cbe280`, `basin --faults` with pooled indexes found everything that could be found, at 1.120 times the limit, but `check` reported one record that differed and 59 writes with no mark.
The cases that it printed are in the camp `v9c22`. The scenario destroys its only vehicle at hour 46, and no other ever comes. Two phones had walked in with newer versions than its shelter will ever get,
so they differ from it, and their edits wait for a past that cannot arrive. The printed write is on six disks. The checker does not know of a partition that never heals, and we have not given it that excuse.

The same two clauses broke, for as many cases, at `11d7417a`.

## All 21 days at a fifth of the load were stopped too

`province --faults --records 200000 --updates-per-day 200000`, pooled, at `cef0ae3a`, reached hour 262 of 816 in 30 minutes on 36 machines, with 296,000 CPU seconds and 863 GB.
We expected its hours to get cheaper after the peak, and they stayed at 7 to 9 seconds. It would have needed another hour, and its fullest host had 29 of 32 GB, so we stopped it.
Its profile at hour 250 was flat, with no function over 3%. The trunk road's host was idle for 55% of the time, and in one sample of 10 seconds the hosts used from 0.3 to 7.8 of their 8 cores.
So at a light load the cost follows the contacts and the number of segments, and not the updates, and the hosts mostly wait for each other. **No run has yet played the 21 days.**

## Two days of writes ran out of memory

`province --records 200000 --write-hours 48 --hours 384 --probe-hours 24 48`, pooled, at `11d7417a`, reached hour 184 in 29 minutes on 30 machines, with 230,000 CPU seconds. One host's process was then killed, as happens when memory runs out, which ends a split run.
We had given these hosts no swap, which was our mistake, and there was no time to start again. With editions, and with every index real, the same scenario had finished in 223,000 CPU seconds on 36 machines.
So the simulator has become much dearer at this size, and **whether cores serve 30,000 devices as well as editions did is not known.** `basin`, which is the nearest model, is 2 to 3 hours later with them.

## Hostile worlds

5,000 worlds from new seeds were played at `11d7417a`, from seed 77,010,000 on, with 10,000 seeds between the rows.

| flags | worlds | broke a clause |
| --- | --- | --- |
| None | 1,800 | 0 |
| `--patchy` | 500 | 0 |
| `--harsh` | 500 | 2: `Eviction` in 77030227, and `Running` in 77030179. Both also break at `f9cbe280` |
| `--tiny-disks` | 300 | 0 |
| `--erasures` | 400 | 0 |
| `--mixed-versions` | 400 | 0 |
| `--districts` | 500 | 1: `Custodied` in 77070365 |
| `--districts --large` | 200 | 0 |
| `--districts --headquarters` | 240 | 1: `Eviction` in 77090117 |
| `--districts --mixed-versions --erasures` | 160 | 1: `Custodied` in 77100150 |

None of them lost a write. Four were then fixed, and the same worlds were played again at `bb0a07e5`, with 240 more of `--districts --trouble few-shelters --tiny-disks`. Only 77090117 still breaks. [The index of bugs](bugs/README.md) has each cause.

## After the last fixes

At `bb0a07e5`, `fork` gives the same 1.015 and 4.9 hours, and passes `check`. The promise check held on real processes for `attrition` in one district (seed 11501), `flood` in three (11502) and `rollback` with a headquarters (11503).
The program from the Debian package, and the one from `cargo install --git` of a local clone, each carried a sighting from a phone that was then destroyed, by a truck, to a second shelter.

`valley-100` at its full load takes about 100 minutes on real processes and 8 cores. Its rehearsal with half of the devices upgraded, at `9971f158`, was stopped after 95 minutes, at hour 80 of 240.
Its control, on another machine, had kept the same pace to hour 71, and was at hour 156 by then. We do not know why they parted, and neither has a result.
