# Repeated updates in a fleet with no faults

**The problem.** A run of 30,005 devices was stopped at hour 211, when shelters spent two thirds of its CPU on comparing repeated updates with their originals. No device had failed.

**Their source.** We guessed that two publishers had overlapped. That was wrong: a log knows such updates by their camp positions, and does not count them as repeats.
So we traced every placing of a write in `basin --records 1000 --updates-per-day 10000 --pass-kbps 2000 --write-hours 48 --hours 130 --probe-hours 24 48 --probes 5`.
Its 19,582 writes got 885 further positions, and **every one was a write of a phone that had changed district.**

Receipts stay in their district, so such a phone hands in again each write that is not yet lasting. The write then waits for its past, and is carried to two vehicles and a few shelters for safety.
When the old district's edition arrives, it brings the past and usually the write too. Every holder then gave the write a new position, which was published to the whole province.

| option | verdict |
| --- | --- |
| A carrier drops a write that an edition has shown | No. An edition has no long text and earns no receipt, so the carrier's copy may be one of the last three |
| A phone does not hand in a write that is already custodied | Not built. It would never hear that the write is lasting, unless receipts followed it across the border |
| **A carrier leaves such a write for two days, for its camp to place** | Chosen. The write is already shown, and the camp's segment then turns the carrier's copy into a bundle |

| one run each, with other changes between them | before | after |
| --- | --- | --- |
| Positions that a carrier gave to a write that its log already had | 291 | 15 |
| All further positions | 885 | 609 |
| Told lasting, p95 and p99 | 45.8 and 63.7 h | 45.8 and 65.8 h |
| Writes not yet told lasting when the run was cut, at hour 130 | 7 | 27 |

**So 3% of writes are still placed again.** About 400 of those positions are the one that each such write needs in its new district, or a second one for a write that was made there. The rest come from holders that get a write's past at about the same time,
and from phones that act as their own hubs on the road. The cost of the change is that a few of these writes become lasting later.

**The cost of comparing.** A step compared 256 repeats. To find them it went through every repeat that the log had ever had, and to find their originals it decoded every item's row.
A step now skips the items that have been compared, and takes whole items, up to 8,192 repeats. The search for originals is unchanged, but happens a thirty-second as often.
