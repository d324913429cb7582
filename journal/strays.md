# Strays, and where `--draft`'s bytes went

## The problem

`fork --draft` posts a quarter of the phones to one camp for a day. It found names at 1.637 times the limit at p95, and 82 hours late, and a flooded update cost 28 bytes against 11 in plain `fork`.
A temporary trace printed every message on a pass, and every position that any device gave to a write. The tracing code is not kept.

**The first full passes**, until about hour 40 of the full-size run, moved 37 bytes for each new update:

| share | what | cost |
| --- | --- | --- |
| 31% | Waiting writes that a vehicle carried whole, one to a message, ahead of the summaries | 235 bytes each |
| 20% | The lists of those writes, and of the ones that the vehicle would carry | About 7 bytes an id, each way |
| 46% | Segments and cores | 38% of their updates were repeats |

**After that, the bytes were repeats.** A run at a fifth of the load (`--updates-per-day 10000 --records 800 --pass-kbps 25`, with no searches) gave its 40,309 writes 100,937 positions.
Some 4,400 writes had about 15 each, and one had 42. Every position is flooded to the whole province.

A posted phone's writes wait at the host camp for their past, and the hub has its keepers hold copies. Those keepers are posted phones too. As each leaves, the hub picks another and copies the backlog to it.
So most of the crew went home with the whole backlog, and handed it to their own hubs. Each of those placed it, and had it carried on by two vehicles. We call such a copy a *stray*.

## What was built

- **A hub leaves strays to their writers' hubs.** It keeps them, passes them to nobody, and places them only when its turn comes, after four to eight days. If a whole segment brings them first, they become its bundles.
  Turns differ by device, so one holder in a district usually relieves the others. A writer that hands its own write in ends the wait.
- **A phone that becomes its own hub does the same** with what it kept of posted phones' writes. Every phone of a camp that moves is its own hub on the road.
- **Only a backlog of over 64 writes waits so long.** A few repeats cost about a kilobyte on each link, and a stray may be a write's last copy.
- **Carried writes** go in compressed batches, and on a rationed pass they share the ration, unless their holder is a phone. Their lists are runs of ids.

| the run at a fifth of the load | positions | bytes an update |
| --- | --- | --- |
| Before | 100,937 | 42.0 |
| Strays that a phone lists on joining wait two days. Also batches, runs, and [every pair's model](priming-the-coder.md#keeping-every-pairs-model) | 70,607 | 33.8 |

Each cell below is one simulated run at full size: the ratio at p95, hours late, and bytes an update. The changes to carried writes were not measured apart from the others.

| | `--draft` | `--migrate` |
| --- | --- | --- |
| Before | 1.637, 81.6, 28.0 | 1.784, 100.3, 34.8 |
| Strays at hubs, with turns. Also carried writes, and every pair's model | 1.051, 20.4, 16.8 | 1.64, 95 |
| Strays on phones that become hubs, and the bound of 64. This run also had changes to the routing of texts | 1.032, 19.2, 14.6 | 1.168, 40.8, 21.5 |

## What it costs

If a camp is destroyed with a posted writer, and with the vehicles that carried its backlog, the strays are the only copies. They are then shown four to eight days late, and are on only two disks meanwhile.
A carrier with a backlog also waits that long before it gives a position in its own district to a write that a core has shown. That matters only if the camp that placed the write has since lost it.
A restart forgets the wait on a shelter or a vehicle, which then places the writes at once.

## What failed

- **Two days' wait.** News took longer than that to cross the full passes, so every holder's wait ended before the write was shown, and all within a few hours. That made some 12,000 repeats.
- **Only the writes that a phone lists as waiting.** A keeper also has copies that have a position. Its new hub knows no receipt for that position, asks for the write, and placed it.

| option | why not |
| --- | --- |
| A holder drops a write with no long text once a core shows it | A core earns no receipt, so this needs a new ground for dropping a copy |
| Only a camp's own phones keep its waiting writes | Whole camps move too, and a camp may have no other phones |
| A core names a repeat by its id alone | Its annex, its fingerprint in a dispute, and every reader of a log expect each position's update |

## The limit that is left

`--migrate` misses its targets of 1.15 and 24 hours. An update there still costs twice what it does in `fork`. That run was not traced after the last change.
A posted phone's write gets at least two positions by design, [one in each district](bugs/posted-phones-write-is-placed-twice.md), and a crew there is posted every day.
Its check also fails: [some writes stay unmarked](bugs/busy-camps-writes-stay-unmarked.md), and 1,052 records are not whole at three shelters by the end.

## Tests

`crew-goes-home`, `crew-on-the-road` and `carried-writes-wait-for-names` are stories in `crates/lab/tests/stories/editions`. Each ends in a short pass that must carry a name, and each failed on a build without its change.
The last one fails there for the size of the lists alone, so it does not isolate the order of carried writes.
