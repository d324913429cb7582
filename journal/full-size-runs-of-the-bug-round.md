# Full-size runs, before and after the work on speed

**The questions.** Where does the CPU go in `valley-1000 --storm --faults` once its backlog is large, and does the run end in 45 minutes on 8 cores? How late are finds in `basin` and `basin-1000 --untidy --faults`, and do those and `valley-100` pass `check`?
The hot spots of a storm grow with the square of its backlog, so a smaller storm hides them. Each of these runs needs 8 cores and much of their memory for up to an hour, so each had a machine of its own.
After the changes, the last question is whether they meet their targets together, and leave the calm runs no worse. That repeats those runs and the `fork` ones, which is more CPU than one computer has in an hour.

## Before

These are single runs of `e25ab54a` on machines of 8 cores and 31 GB. The two runs of `valley-100` shared one.

| run | find p95, hours late | CPU seconds | peak memory | `check` |
| --- | --- | --- | --- | --- |
| `valley-100` | 1.000, 0 | 5,550 | 6.8 GB | Passes |
| `valley-100 --faults --seed 41` | 1.000, 18.7 | 5,220 | 6.5 GB | Breaks `WholeAtThree` twice |
| `basin-1000 --untidy --faults --seed 73`, pooled | 1.187, 44.0 | 11,000 | 31 GB | Breaks `WholeAtThree` 145 times and `OwnWrites` twice |
| `basin`, pooled | | Over 5,870 | It was killed for memory after 13 minutes | |
| `valley-1000 --storm --faults --seed 73` | | | We stopped it at hour 123 of 336, after 29 minutes, with the memory full | |

We had expected only CPU to stop the storm. Memory stops it too, and `basin` needs two such machines.

## After

These are single runs of `c09a62e8` on the same kind of machine. `Bounded` is [a new clause](counting-each-steps-work.md), so the earlier runs were not held to it.

| run | find p95, hours late | CPU seconds | peak memory | `check` |
| --- | --- | --- | --- | --- |
| `valley-100` | 1.000, 0 | 6,040 | 6.0 GB | Breaks `Bounded` 274 times |
| `valley-100 --faults --seed 41` | 1.000, 18.7 | 5,420 | 5.6 GB | Breaks `WholeAtThree` 6 times and `Bounded` 224 times |
| `basin-1000 --untidy --faults --seed 73`, pooled | 1.178, 43.4 | 12,290 | 32 GB | Breaks `WholeAtThree` 68 times, `OwnWrites` twice and `Bounded` 51 times |
| `basin`, pooled | 1.091, 28.2 | 8,430 | 33 GB | Breaks `Bounded` 68 times |
| `valley-1000 --storm --faults --seed 73` | | | 27 GB at hour 94 | We stopped it at hour 100 of 336, after 32 minutes |

The storm misses its 45 minutes: its writes alone take about 30, in [a flat profile](work-that-follows-what-has-changed.md). It reached its last write later than before the changes, and three of these runs took 4 to 12% more CPU. The machines differ, so we do not know whether that is real.
`valley-100 --faults --seed 41` has more records that are not whole than before, though a model of a twentieth of its size had fewer.
