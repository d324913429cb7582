# The whole province, and the last full-size runs

## The questions for many machines

1. Can `province --faults` be played for all its 21 days of writes, how late are its finds, and does `check` pass? [The estimate](pooled-indexes.md) is 300,000 CPU seconds and 400 to 600 GB, with
   12 GB more on each host, so one machine cannot say. The smallest cluster that holds it is 36 machines of 8 cores and 32 GB. `basin --faults` is played first, on four, while one machine makes the scenario.
2. Do the valley's figures still hold, now that cores, the link coder and encryption have come? `valley-1000` needs 18 GB and two CPU hours, and a run of real processes needs a machine with nothing else on it.
3. What does each change of this release gain at full size, and what are the final figures? These are the runs of [the last table](where-a-find-waits.md), side by side.
