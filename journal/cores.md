# Cores replace editions

## The problem

With [editions](editions.md), a district's news could leave only through its publisher. On `fork --untidy`, whose border vehicles call at outlying camps, seed 73 found names at 1.853 times the limit at p95, and 97.3 hours late.
The same detour would waste any satellite link that is not at the publisher. Editions also had three open bugs, all from giving an update a second position in a stream that a publisher and a witness controlled.

## The design

A *core* is a segment without its writers' signatures and its bodies' digests. It keeps the segment's positions and dependencies, so causal order works as it does in a fleet of one district.
A segment stays whole in the district where its holder took it. When it crosses a border, the sender signs it, and the receiver signs it too and keeps only the core. That takes no message, no timer and no stored state.
A whole segment that comes later, ahead of its bundle, takes its core's place in the log.

| rule | its switch in the model | what breaks without it |
| --- | --- | --- |
| A core keeps its segment's dependencies | `CoresKeepTheirNeeds` | An update is shown before its past |
| A segment depends on all of its hub's log, cores included | `SegmentsDependOnCores` | The same |
| A core meets a dependency | `CoresMeetNeeds` | An update never arrives |
| A segment goes on whole if its two holders may not vouch | `UnvouchedSegmentsGoWhole` | The same |
| The vouchers are of two camps | `VouchersAreOfTwoCamps` | One theft forges an update |
| A write waits until its past is met | `WritesWaitForTheirPast` | An update is shown before its past |
| An update is applied once, by its id | `UpdatesAreAppliedOnce` | Amounts count twice |
| Only a whole segment backs a receipt | `OnlyWholeSegmentsArePledged` | A holder cannot prove what it has pledged |

`cargo test --workspace --test cores` plays 20,000 worlds. The checks for the last two rules only restate their switches. Unlike the model of editions, it does not replay updates to a cache or give receipts to writers:
an update has one position again, and the hostile worlds cover both. The model was written after the product's first version.
The planted bugs for cores in `scripts/planted-bugs` apply to the source, but have not been played.

## Options

| option | why not |
| --- | --- |
| Cores in twin streams, so that a vector says which form a log has | Device numbers use all 32 bits, so no name is free for a twin. Every comparison of vectors would also have to know of twins |
| The first vehicle vouches, and cores go first at home too | It adds 128 bytes to every segment at home, and needs a feed of the missing parts. [A variant was built later](cores-first.md) |
| The hub's signature in each core, so that two cores prove a fork | 64 bytes more, and it proves nothing unless both histories end a segment at one position. Vouchers attest the chain, and a shelter's notice has the stream copied |
| The second voucher checks the writers' signed past against its own log | A device that only relays has no such log. The core carries what its needs do not plainly imply, which averaged one entry |
| A model for deltas for each form | A stream comes partly whole and partly as cores, with different vouchers. The model learns only what they share, and whole segments in a divided fleet pay 12 bytes for each run |

## The checks

**Segments are few enough.** The fear was that signed pasts would end segments often. These are the segments that shelters and vehicles sealed in one run of `fork --untidy`, seed 1, with cores.

| why a segment ended | segments |
| --- | --- |
| A contact or a timer sealed all that was loose | 813 |
| A writer's past, or the segment's size | 231 |
| The next entry had new dependencies | 10 |

They averaged 160 updates. A sample of 3,378 stored cores averaged 133 updates and 1,524 bytes, coded alone. A core's fixed part is about 240 bytes, so it costs 1.8 bytes an update.
A third of the cores had four updates or fewer. Most of those were written during a pass and sealed before it ended, so not resealing in short passes may save 0.6 bytes an update. That was not tried.
In the first eight hours of the stand-in scenario with one writer a camp, all 72 segments ended at a contact or a timer, so its 16 bytes an update are still unexplained.

**One phone is checked only in part.** `floodline-lab intake --days 2 --records 20000 --updates-per-day 100000` gave a handheld hub the cores of 2,000 camps, in a dev build. It took every update.
Its bookkeeping was 0.07, 0.14 and 0.21 MB on days 0 to 2, and its memory 52 MB. At that rate 21 days take 1.5 MB, where editions took 1.38. The full 21 days were not run.
Neither was a member's cache, whose vector now names every stream in the province, nor a truck with more streams than its 384 MB of delta models can hold.

## What it gained, and lost

Each figure is one simulated run of a dev build, by the lab's own table. `check` was not run on them.

| scenario | design | find p95 over the limit | hours late | bytes an update |
| --- | --- | --- | --- | --- |
| `fork`, seed 1 | Editions, at `818a355c` | 1.101 | 27.2 | 11.6 |
| The same, cut at hour 230 | Cores | **1.183** | **33.9** | 13.7 |
| `fork --untidy`, seed 73 | Editions | 1.853 | 97.3 | 40.4 |
| `fork --untidy`, seed 1 | Cores, before the fixes to full hubs and to receipts | 1.695 | 94.8 | 40.5 |

**Cores miss both targets, and make the tidy province slower.** The untidy rows have different seeds, so they show no gain either way.

**A wrong guess.** We took the publisher's detour for the whole of the untidy delay. With cores it is gone, and `floodline-lab late` charges every listed loss to a full contact.
Over half of the lost hours are on passes that leave a border camp with no laptop. Its hub is a phone, which sends no deltas, so a core costs 11.5 bytes an update there, where an edition cost about 8.

What to try next, in this order:

1. Prime the coder, so that a core coded alone is about as small as a delta. Phones at borders gain most.
2. Send cores first at home too, and the writers' signatures after the summaries. Whole segments take about 18 bytes an update alone.
3. Make fewer segments. A writer's past or the size ends 22% of them, and a third of all cores are tiny.
