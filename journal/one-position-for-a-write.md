# One position for a write

## The problem

When phones moved between camps, a write was placed two or more times, and every later name waited behind the repeats. Two runs show it:

    make_scenario.py fork CROWD --draft --districts 3 --camps 5 --shelters 3 --handhelds 24 --trucks 2 --drones 1 --people 200 \
        --handheld-mb 2 --prose-percent 50 --pass-kbps 50 --updates-per-day 20000 --records 200 --write-hours 42 --hours 300 \
        --probe-hours 30 42 --probes 200
    make_scenario.py fork MIGRATE --migrate

A temporary trace printed every placing, every seal and every message on a pass. The tracing code is not kept.
Unless said otherwise, each figure is one simulated run with `--index-one-in 20`, of the crowd to hour 100 or of `--migrate` (seed 1) to hour 200.

**The guess was wrong about the source.** We expected the repeats to be writes that a posted phone hands in again. In `--migrate` those were a small part. Most were *concurrent*: 9% of the writes waited for their past, and every holder placed its copy when the past came.

| the largest sources of `--migrate`'s 63,811 repeats | positions |
| --- | --- |
| Hubs whose writer had left, and that had not seen the write placed | 18,120 |
| Shelters and trucks with carried copies, likewise | 9,201 |
| The writer's present hub, after another holder had placed the write | 8,283 |
| Hubs that showed a write at its first position, and had asked for it again | 7,095 |

In the crowd, trunk trucks made 20,222 of 39,825 repeats. A hub with full keepers sent them its waiting writes and third copies ahead of the summaries, which took 38% of the starved passes.

## The rules

- **The hub that the writer is with places a write** (`hub/turns.rs`). It needs no message: presence decides it, so it survives elections and restarts. The writer hears its position at once, its receipts are in its own district, and its later writes follow without a gap.
- **Other holders take turns**, and their clocks outlast a restart. A segment turns a copy into a bundle. A core turns it into a copy with a position, which goes when receipts show the write lasting.
- **A hub leaves a write at a position that was given elsewhere** (`hub/other_positions.rs`), and sends for the receipts with the notice that a wiped phone's hub already used. Release 0.3.0 forwards and answers that notice, so nothing changed on the wire.
- **A laptop's copies follow a pass's summaries.** A fresh write with a position may still go first, since it is due on three disks in two minutes.
- **Up to 64 writes are placed at once, as before.** They cost each link about a kilobyte, and a wait could cost a family days.

[The manual](../docs/districts.md#one-position-for-each-write) has the waits.

## Tiny segments

We expected sealing during vehicles' visits. That was a small part. In the crowd, 2,038 of 2,388 tiny segments were sealed for full keepers, and removing the repeats made that worse, since more writes were then placed one at a time.
In `--migrate`, the largest source was phones that are their own hubs for 45 seconds as they arrive.

| option for full keepers | verdict |
| --- | --- |
| Seal less often | Members' answers wait for the keepers, so every search would wait too |
| Send them loose entries with no bodies | Receipts, sealing and handovers all count on a loose entry being whole |
| **Send them drafts, and leave the hub's log loose** | Chosen. A keeper of any release takes a draft as a segment, and logs already allow segments to overlap |

## What each change gained

| the crowd, to hour 100 | positions, of writes placed | segments, tiny ones | finds not made, of about 1,664 | median ratio | bytes an update |
| --- | --- | --- | --- | --- | --- |
| Before | 73,008 of 33,183 | 2,876, 2,388 | 996 | None | 54.4 |
| The rules above, and fewer seals for arriving phones | 39,042 of 34,535 | 3,642, 3,387 | 780 | 2.40 | 53.3 |
| Also drafts | 38,190 of 35,704 | 339, 87 | 65 | 1.24 | 31.5 |

| `--migrate`, to hour 200 | positions, of 199,903 | segments, tiny ones | ratio at p95 | hours late | not told lasting |
| --- | --- | --- | --- | --- | --- |
| Before | 263,714 | 2,146, 808 | 1.162 | 40.8 | 59,622 |
| All the changes | 211,825 | 1,421, 350 | 1.075 | 20.8 | 15,512 |
| The same, but the hub that a writer has left places at once too | 218,801 | Not counted | 1.075 | 23.0 | 17,217 |

We feared that one placer would delay the waiting writes, since a carrier often has their past first. The last row tests that, and is no better: the bytes cost more than the head start gains.
These runs were made before the change under "What failed".

## At full size

These are single runs to the end, of commit `c09a62e8`, which also has that day's other changes to passes and to full phones. The targets were a median of 2.0 with every find made for the crowd, and 1.08 and 24 hours for `--migrate`.

| run | before | after |
| --- | --- | --- |
| The crowd: median ratio, and finds never made | 5.32 and 473. Release 0.3.0: 3.9 and 109 | 1.31 and none |
| `--migrate`, seed 1: ratio at p95, and hours late | 1.17, 41 | 1.070, 20.8 |
| Seed 2 | Not played | 1.100, 30.1 |
| Seed 3 | Not played | 1.232, 51.4 |
| `fork` | 1.015, 4.9 | 1.022, 4.9 |

**Seeds 2 and 3 miss the target, and neither was traced.** Nor was the small rise in `fork`'s ratio. On seed 1, `floodline-lab late` charges about three quarters of the lost hours to full passes, and 84% of the starved passes' bytes are summaries.
The last repeats are mostly of two kinds: a writer that leaves just before its hub places its backlog, and a hub that places a backlog two days after its writer has left.

`check` still fails on all three seeds. About 840 to 1,040 records are not whole at three shelters, against 1,054 on seed 1 before. [Some writes stay unmarked](bugs/busy-camps-writes-stay-unmarked.md) on seed 2.
`OwnWrites` breaks 1, 21 and 1 times, and did not on seed 1 before. In each example a phone calls a record that it has edited unavailable. That was not traced either, and may come from these changes or from the others.

## Options that were not built

| option | why not |
| --- | --- |
| A second position in a stream that stays in its district | Every entry depends on its hub's whole log, and a peer of release 0.3.0 would export such a stream and depend on it |
| A repeat crosses a link as an id | The receiver must still have the first copy, which a phone may not. It saves only the summary, and not the annex, the bundle or the segment's 200 bytes. With 6% of positions left as repeats, it would gain little |
| The first hub owns a write for good | The next hub must be told so, and ownership must follow each election. The writer's later writes would also wait for that hub's segment |
| A writer confirms its position from a core | Two stolen vouchers could then have it drop its own copy. A writer that knows of no position has its write placed again instead |

## What failed

A vehicle at first waited four to eight days like any other holder. The story `carried-writes-wait-for-names` then failed: its camp drowns with the writer, and the backlog must be shown within a day and a half.
A vehicle knows which hub gave it a write, so it now places the write once it has heard nothing of that hub for a day.

Hostile world 730069 then left a write on two disks. A hub counted a keeper as a holder of any write with no long text whose position was in the keeper's vector, [even as a core](bugs/keepers-core-counts-as-a-copy.md). A second position had always hidden that.

When a segment or a core shows waiting writes, their rows are all written again in one commit, which a small and nearly full disk may have no room for. No run has shown that.
[A patch](attempts/bound-rewritten-waiting-writes.patch) spreads the work over several commits. Its test passes, but it has not been through the stories.
