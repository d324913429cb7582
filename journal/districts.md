# Districts: what stays at home

## The problem

Editions keep a district's slices at home, but receipts, asks, scores and edits' bodies still went to the whole fleet. On `fork`, before districts, receipts and
bookkeeping took 16% of all bytes, and they grow with the number of holders times the number of streams.

## The map

The fleet's key signs a versioned map of districts, camps, positions and publishers. It is apart from the certificates, so old enrolments open unchanged, and it floods as a
notice, so drives carry it too. Former publishers stay on it, because their editions must remain valid.

The lab is not told the roads. It makes a district's first three listed shelters its publishers. In the generated provinces the first of those is the town on the trunk road, which is the best choice.

## Learning a district

The first plan gave each vehicle its district at enrolment. A scenario does not say which that is, and a coordinator may not know. So a vehicle belongs to the district that has
a strict majority of the last eight camps that it visited, and is a border carrier if none has. A member follows its hub. A hub that has met only other districts for 24 hours joins one,
or after 72 hours if it has met only border carriers. It goes back as soon as it meets its own again, because it may be the only camp that two of its district's routes share.
These times are estimates, and no others were tried.

## What crosses a border

| what | rule | rejected, without being built |
| --- | --- | --- |
| Receipts, anchors | They go to their author's district. The audience is signed after the content, so stored notices keep their layout | A scope taken from the map, which is wrong once a device moves |
| A replaced notice | It also goes to any peer that lists an older version. A device lists only what is meant for it, so an ask is taken down wherever it went, and is then not mentioned there | Tombstones with a timer |
| Retractions | A device that finds that it has lost a disk floods one small notice, which voids its earlier receipts | Flooding the new receipt, which the next version would overtake |
| Asks and answers | They go to the two districts, the border carriers, and the districts that the latest chain of contacts crossed. They widen to the fleet after four days, or ten for an inquiry | Only the two districts, which fails when districts form a chain |
| Foreign edits' bodies | The shelters that hold a record's first body ask for the rest | Carrying them in editions, which a publisher often seals before it has the body |
| Parcels | They go only where their slice has gone. A district with shelters at under three sites exports every slice. Any holder exports the slice of a parcel that is unsettled after ten days. Holders ask their peers for the receipts of those parcels | Merging a small district into a neighbour, which a trunk road does not connect |

A wrong guess: at first, a device never exported a parcel that it had brought from another district, or one whose summaries had reached three sites. That saved bytes, but 11 of 100 hostile
worlds then left writes without lasting copies, as when two trucks swapped districts. The price of the present rule is that a moved device, which never hears its old district's
receipts, exports its last unsettled parcels after ten days even if they are lasting. That cost has not been measured.

## Measurements

These are single simulated runs of `fork`, seed 1, from before the adaptive coder. The second has both the first editions and these rules. Each rule was not run alone, and nor were editions.
The rows for receipts and bodies are mostly the work of these rules, and the row for summaries that of editions.

| | one district | four districts |
| --- | --- | --- |
| Summaries | 297.2 MB | 211.1 MB |
| Bodies | 136.9 MB | 67.3 MB |
| Receipts and asks | 39.4 MB | 10.7 MB |
| Bookkeeping | 43.0 MB | 33.8 MB |
| Those two, of all bytes | 15.7% | 13.6% |
| Those two, in the average contact | 29.8 KB | 16.1 KB, or 4.3% of a 375 KB pass |
| Find p95, over the limit | 2.01, 84 hours late | 1.55, 46 hours late |
| Open p95, over the reference | never | 1.17 |
| Probes never opened, of 297 reachable | 18 | 9 |

Of the remaining bookkeeping, 22.7 MB are the rows of `Trade::Pasts`, which do not grow with the fleet. Offers take 3.4 MB, of which 2.1 MB offer answers: there are nine such offers for each answer that crosses.
Lists of notices' versions take 2.0 MB. Those are the next things to shrink.

A later run had the adaptive coder, pushed bodies and editions without digests too. Find p95 was 1.10 times the limit and 8.5 hours late, open p95 was 0.92 times the reference, and every probe was opened.
Receipts took 8.4 MB and bookkeeping 32.0 MB: 12.4% of all bytes, and 14.6 KB of the average contact, which is 3.9% of a pass.

## What failed at first

With these rules, about one hostile world in ten left a write without its lasting copies. [Lasting copies across a border](lasting-across-borders.md) has the causes, and the rules that replaced the export of slices.
