# A headquarters

## The problem

On `fork --linked 33`, a third of the shelters reach one server twice a day, which halves the physical limit. With editions, Floodline gained nothing from those links, since news left a district only through its publishers.
[Cores](cores.md) let news leave by any link, but the server was still an ordinary shelter of one district:

- Each linked hub sealed every minute, and each segment that came down cut its own next segment short. Vehicles then carried these fragments to the whole province.
- Phones joined it as their hub, so a camp with no laptop lost its hub whenever the link failed.
- It drew camps into its own district, and gave carriers scores for roads that do not exist.
- Every device needed its address in `peers`.

## The design

| choice | why, and what it was chosen over |
| --- | --- |
| The district map lists it, with its addresses | The map is signed by the fleet's key, spreads, and merges between copies of the key. With a notice of its own, a stolen shelter could point the fleet at any host |
| A link to it is a `Bond::Far` exchange | No kind of message, timer or copy is added |
| Each peer takes it for a member of the peer's district | It gets whole segments, receipts and asks by the existing rules. As a border carrier it would get only cores, and would export every text to every district |
| It remembers the district of each hub's segments | They go back there whole, and elsewhere as cores. A stay for each segment would grow without bound |
| Its copy does not count towards *lasting* | One loss would set back every write, and a fleet of two shelters would wait for a link |
| Seals are paced, and arrivals wait for the next seal | This is the mechanism of [thin links](thin-links.md), with another interval. It rules out deltas on these links |

## What the first design gained

One run each, with seed 1, in a development build. The scenario is `fork --linked 33 --updates-per-day 20000 --pass-kbps 40 --write-hours 72 --hours 168 --probe-hours 24 60 --records 1000`, whose limit has a p95 of 55.4 hours.
Its passes are 0.4 times the usual size and a segment's signatures are not, so it overstates the cost of small segments.

| | p95 to find | over the limit | p95 late | never found, of 9,837 | bytes a flooded update | receipts |
| --- | --- | --- | --- | --- | --- | --- |
| Cores, with the server as an ordinary shelter | 111.6 h | 2.02 | 79.6 h | 285 | 44.3 | 47.2 MB |
| A headquarters, with 256 s between seals | 99.7 h | 1.80 | 60.3 h | 73 | 34.9 | 19.5 MB |
| The same, with 1,200 s | 76.4 h | 1.38 | 34.6 h | 0 | 26.2 | 9.7 MB |

The pause matters more than all the rest. The two districts with the most room in their passes were at 1.00 times the limit in the last row, and the other two at 1.31 and 1.47.
The first guess, a pause in proportion to the number of shelters, was far too short, so it now grows with the square. The other choices were not measured one by one.

## What went wrong

A bundle that one shelter hands another for custody counts as written there. The headquarters therefore gave such bundles to other districts, whose receipts the writer never saw, and the write stayed *custodied*. The story `custody-through-a-headquarters` shows it. The runs above still had this fault.

## What was checked of the first design

- Seven stories in `stories/headquarters` pass, and so do three tests of the commands on real processes.
- 78 hostile worlds with `--districts --headquarters` kept every promise: 38 before the fix above and the checker's rule for a headquarters, and after those, 10 with few shelters and 30 with `--fetches`.
- On real processes, seven sightings were each found in another district within 12 seconds, and opened within 14.

## Where the late finds wait

These are full-size runs of the first design, with seed 1. The target is 1.10 times the limit and 8 hours late, or 12 with a dark district.

| `fork` with | p95 to find | over the limit | p95 late | bytes a flooded update |
| --- | --- | --- | --- | --- |
| No links | 97.3 h | 1.174 | 33.6 h | 14.1 |
| `--linked 10` | 74.3 h | 1.106 | 24.8 h | 14.8 |
| `--linked 33` | 59.6 h | 1.262 | 25.7 h | 17.3 |
| `--linked 33 --dark 1 --relapse` | 71.9 h | 1.142 | 22.9 h | 15.8 |

On `--linked 33`, `floodline-lab late` charges 3.61 hours to the mean journey. Vehicles' passes that were full have 3.3 of them, and links that had room, which is the pause, have 0.16.
A linked camp has half a day of the whole province's news for each vehicle, and one pass that cannot take it costs a whole round. So the delay is a matter of bytes on passes, and links add three bytes to each update by making more segments.
The scaled runs above overstated that.

Smaller summaries and cheaper segments confirmed this. These runs have both of those changes, and no hints.

| `fork` with | p95 to find | over the limit | p95 late | bytes a flooded update |
| --- | --- | --- | --- | --- |
| No links | 84.5 h | 1.019 | 8.0 h | 11.3 |
| `--linked 10` | 68.0 h | 1.011 | 0.4 h | 11.8 |
| `--linked 33` | 50.0 h | 1.058 | 8.1 h | 13.1 |
| `--linked 33 --dark 1 --relapse` | 65.0 h | 1.033 | 5.5 h | 12.2 |

Not measured: what hints and the end of the burst gain by themselves, `basin` with links, and a full-size run in which the headquarters is lost. The story `lost-with-news-waiting` checks only that the first truck then takes all that was waiting.

## Hints

The pause gave up the promise that two online shelters find each other's sightings in a minute. Sealing often is no answer, since each segment is then carried by every vehicle.

| option | why not |
| --- | --- |
| Merge small cores for the vehicles | A write depends on all that its hub has shown, so two online camps' segments alternate, and merged ones would wait for each other. A container of several streams is an edition again |
| Seal at once for new names only | A camp of the province logs about five an hour, so each would have a segment. If a third of it is online all day, that is 20 MB of fixed parts a day, against 11 MB of summaries. This is an estimate |
| Show unsealed summaries, and keep them out of the log | They would be shown before their past, and could vanish again |
| Send every search to the headquarters | Every search would wait for a satellite, and the headquarters would learn whom each family is looking for |
| **Send the unsealed names, and let a search that matches have them sealed** | Chosen. It is the lazy push of Plumtree, with the search as the reason to pull |

A small segment is now made only where somebody is looking for its contents. The news still crosses as an ordinary segment, so no promise depends on a hint.
The request to seal is the message that a hub already sends its keepers. Hints are one new kind of message, and `Bare`, which differed from `Waiting` only in what its write already says, is gone.

**The pause stays, for routine news.** Without it there is no bound on small segments. But the burst of four seals was there for the occasional sighting, and a fleet of six shelters or more no longer has it.

The story `busy-camps` has 20 shelters. Before, the fourth sighting was not found in 30 seconds. Now each of six is found by the first search, and opened within the minute after.

Thirty hostile worlds with `--districts --headquarters --fetches`, from seed 100, kept every promise.

Two things to know when reading the lab's figures:

- The lab searches for each probe as soon as it could have arrived, so a probe between two online camps is hurried, and may then catch a vehicle that a write which nobody searches for would miss. That is worth at most the 0.16 hours above. `see a report` reads by id, and hurries nothing.
- A camp of fewer than three devices sends each write to the headquarters as a second copy, and the headquarters places it again. The first version of the unit test was measuring that path, and not the three hops of a request.

A member's search hurries the news but does not wait for it, because leases are numbered by request, and answers must stay in order.

## Ten thousand links

`floodline-lab crowd` runs real replicas against one real process. A client that only spoke the handshake would have been lighter, but would not have shown the cost of offers, receipts and cores.
[The manual](../docs/headquarters.md#many-devices-at-once) has the figures.

| what grew with the square of the links | now |
| --- | --- |
| Every poll looked at every exchange, and the host at every socket | A poll looks at those with input or output, and a round of all follows within 2 seconds |
| Each new link counted the unproven links, and looked for its peer's others | Both are indexed |
| The headquarters' beacon listed its links, and it heard every dialler's | It lists only other headquarters, and answers a dialler without noting it |
| Having no keepers, it made every peer a holder of its waiting writes | It uses only its keepers. This could also have spent their budgets |
| Each empty offer, and each new link's review of receipts, walked all exchanges | The first does not, and the second waits a second |

With the first three changes, 10,000 devices in a minute took 9.0 ms of CPU each, and 17.6 seconds at p95 to get their news. The rest, with rounds 2 seconds apart and not half a second, made that 6.1 ms and 5.0 seconds. The old code was not measured, since it stopped at 1,024.
We expected receipts to be the largest cost. They were not, in this load: they already stay in their district, and shelters already withhold those that prove nothing new.
When all 10,000 return in one second, they need 56,000 dials and 96 seconds, but nothing collapses.

## Texts went round the budget

Bundles stopped at half the budget, but each text still crossed, until the link was closed. A shelter that is alone in its camp has its writes on too few disks, so `custody/copies` sent each one whole to the only peer that it had.
A thrifty link now takes no such copies. A headquarters sends none either, since it cannot tell which of its peers are metered.

## What to do next

1. The headquarters decodes and signs a segment again for each link that it goes to as a core. That is linear, but is prominent in its profile, and one cache would remove it.
2. A notice, a closed link and an offer that is not empty each still walk all exchanges once. `crowd` had only ten writers, so it does not show what that costs when every device writes.
3. A saved search or an open missing-person report could hurry a hint, as a typed search does.
