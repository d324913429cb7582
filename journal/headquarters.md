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

## What each change gains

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

## What was checked

- Seven stories in `stories/headquarters` pass, and so do three tests of the commands on real processes.
- 78 hostile worlds with `--districts --headquarters` kept every promise: 38 before the fix above and the checker's rule for a headquarters, and after those, 10 with few shelters and 30 with `--fetches`.
- On real processes, seven sightings were each found in another district within 12 seconds, and opened within 14.
- Not measured: `fork --linked 33` at full size (one run was stopped at hour 114 of 216), `basin`, `--linked 10`, `--dark`, `--relapse`, the 30-minute pause that the code now gives `fork`, and whether a district is as fast after a loss as with no links.

## Why the target is missed

The target is 1.10 times the limit and 8 hours late. The best run gave 1.38 and 34.6.
The median find was only 0.04 hours late, so the delay is in a minority of finds, and it falls with the bytes that each update costs: 44, 35 and 26 in the three rows.
The likely cause is that some passes after a link are full of small cores, each with its own signatures. It was not traced find by find, and the scaled scenario was not run without links, so the shares of cores, of the pause and of the scaling are not known.

## Texts went round the budget

Bundles stopped at half the budget, but each text still crossed, until the link was closed. A shelter that is alone in its camp has its writes on too few disks, so `custody/copies` sent each one whole to the only peer that it had.
A thrifty link now takes no such copies. A headquarters sends none either, since it cannot tell which of its peers are metered.

## What to do next

2. Make a small core cheaper, and then run `fork --linked 33` at full size with pauses of 30 and 60 minutes, and without links.
3. Trace the late finds, to confirm the cause above.
4. A headquarters' receipts go to every peer whenever they change, and it hears every dialler's beacon. Both grow with the square of the fleet.
5. `status` lists the headquarters' own camp as never heard from.

A minute between busy camps and large segments for vehicles conflict, as long as one segment serves both. The pause gives up the first in a large fleet.
To have both, a headquarters would have to pass on unsealed summaries that a shelter shows and does not keep in its log.
