# Fewer segments, and cores first at home

## The problem

With [cores](cores.md), `fork` seed 1 found names at 1.18 times the limit, and 34 hours late. `floodline-lab late` charged the hours to full passes.
A temporary trace of every message showed what crossed the 82 passes that had ended before their summaries did by hour 106. Each moved about 360 KB, and 31,000 new updates.

| share of those passes | | bytes an update |
| --- | --- | --- |
| Cores as deltas | 32% | 7.3 |
| Cores to or from a phone, coded alone | 19% | 11.6 |
| Whole segments as deltas | 22% | 13.1 |
| Whole segments to or from a phone | 12% | 17.8 |
| Cores and segments too small for a delta, nearly all of four updates or fewer | 5% | 27 to 64 |
| Carried writes, bundles, pushes and answers | 6% | |
| Vectors, greetings, asks and encounters | 2% | |
| Repeats, members' own links and cut messages | 1% | |

So the ration works, and repeats, notices and starved directions do not matter. The bytes were in signatures: about 230 for each core, and another 100 for each writer of a whole segment.

## What was built

**Fewer segments.** The run sealed 2,163 segments, and 38% had four updates or fewer. There were two causes.

- A hub resealed every 12 seconds of a contact, and later every minute, so a trunk truck's three minutes in a town made five segments of one write each.
  In a divided fleet, a write that is made during a vehicle's visit now waits for the next vehicle, unless this one stays five minutes.
  Older writes, marks, and camps without two keepers are sealed as before, since the vehicle may be their third disk. The price is that the writes of those minutes are one visit late.
- A hub named each write's past by its frontier or by its ids, whichever was shorter. A run cannot go from the frontier to the ids, so a phone near the break-even point ended a segment every 60 updates.
  A run that goes by its frontier now keeps to it, up to 64 streams.

That left 1,031 segments, of which 10% are tiny.

**Cores first.** A segment that leaves its camp now carries its hub's word as first voucher, for 68 bytes. Any holder in another camp can then make the core alone, with no message.
A border crossing no longer carries the whole segment, unless it is the hub's own. At home, the sender makes cores when the backlog of both directions is over 48 KB and over four seconds.
The *annex* follows after all summaries, and a device lists the cores that it wants completed when it follows a log. The first word is kept, and not replaced at each hop, so that all holders store the same bytes.

## What each change gained

Each row is one simulated run of a dev build, and has the changes above it. The scenario is `fork` seed 1 without its reads and searches, cut at hour 200. `check` was not run on them.

| | find p95 over the limit | hours late, p95 | pairs not found by the cut | full passes | updates in each |
| --- | --- | --- | --- | --- | --- |
| Before | 1.192 | 34.4 | 37 | 82 by hour 106 | 31,000 |
| Fewer segments, both rules together | 1.077 | 23.6 | 3 | 77 by hour 200 | 40,000 |
| Cores first | 1.044 | 16.5 | 3 | 50 by hour 172 | 42,900 |

After both, cores to or from phones were 37% of the full passes, at 9.7 bytes an update against 6.4. [Coding against the link](priming-the-coder.md) addresses that.

## What it costs

A receipt for a position used to imply that its holder had the earlier segments of its district whole. That was already false for a core that came home first, and is now often false.
In a divided fleet, only receipts for a segment's own positions now let a device drop its whole copy. So an overloaded district's phones keep its segments until one bundle of each is at three shelters.
That was not measured on `province`. A fleet with fewer than three shelters sends no cores first, because its anchors counted a vector as a whole copy. [That was not enough](bugs/a-core-in-an-anchor-counted-as-a-third-copy.md).

## Options

| option | why not |
| --- | --- |
| Cores first on every pass | A core and its annex take about 150 bytes more than the segment, and 95% of passes have room for all their summaries |
| No annexes: fetch the whole segment ahead of its bundle, as abroad | It sends the summaries twice, and a sender could not tell whether a pushed body needs its writer's proof |
| One pair of signatures for a batch of cores, through a Merkle tree | A hub's batch is about two segments. By estimate it saves 50 to 85 bytes a core, which is now 0.3 bytes an update. Not built |
| One core for several segments | A core must have its segment's positions to give way to it, and merged dependencies can form a cycle |

**A wrong guess.** We first took the bursts of tiny segments for resealing on links that had died unnoticed. The trace showed that the links were alive, and that trunk trucks stop for three minutes.
