# A PFIF feed that builds only who may have changed

## The problem

Each request [built everybody, and then compared hashes](following-a-shelter.md#pfifs-entry_date). That was chosen because a person's elements change with no write to their records, and one forgotten rule would leave a marked person on a public site. It cost as much as a whole export, however little had changed.

## What was chosen

The hashes still decide who is dated anew. A new part, `exchange/feed/`, decides only who is built, and building somebody needlessly costs nothing but time.

The unit is a *case*: all the entries that have ever been linked, by any route. Links only grow, so a changed record leads back to its case. Everything else that a case was built from is noted while it is built.

| what changes | how the feed learns of it | who is built |
| --- | --- | --- |
| A record | The node notes each update, and each of its own writes | Its case, and the cases whose screening met it |
| A text arrives or leaves | A wrapper of the disk notes the rows of texts, since they come by many routes | The same |
| A roster | As a record | The cases that have one of its guests, or a guest of a twin roster |
| A mark is set or lifted, or a card comes or goes, under a name that is known | The lists are compared with the last run's | The cases whose names or texts matched that name |
| An erasure of reports and sightings, its undo or its destruction | The lists are compared, and the wrapper sees the wipe | Their cases |
| An expiry or a birthday | Each case notes its next one | That case |
| A date in the future, or a roster from 0.2.0 | The case notes it | That case, at every request |
| A volunteer's certificate | The lists are compared | The cases that the volunteer had written in |
| **A name that has never been protected** | The lists are compared | **Everybody** |
| A guest's erasure, a ruling, any device's notice that it doubts its clock, a dispute, a camp's name, a device that the coordinator enrols, a restart, a repair, or a clock that goes back by a minute | | Everybody |

Every look-up of a protected name goes through `protected_names.rs`, whose sets are private. So a new kind of screening is noted without anybody remembering to.

## Options

Only the chosen ones were built.

| question | rejected | why |
| --- | --- | --- |
| Where changes come from | The cursor of `/v1/changes` | It says nothing of texts, and it decodes segments and builds a view of every changed roster |
| Texts that have yet to arrive | Building those people at every request | A shelter in a province lacks nearly everybody's texts |
| A new protected name | An index from words to people | Notes of 300 words need about 1 KB a person, which is 2 GB for a province. A name is also found across spaces and inside unspaced text, so the index would be a second rule that could disagree with the screen |
| Surviving a restart | Storing the dependencies | They would have to be known to fit the store, the release and the wording. A wrong guess there leaks, and a whole run only takes time |
| The file of dates | Writing all of it at each request | That is 34 MB for 2 million people. `pfif-recent` has the changes until they are a sixteenth of the whole. Losing it is like having an old file, which skips nobody |

A text that a shelter drops is noticed only if it came with a record's create. Otherwise the follower keeps the fuller version until that person next changes.

## Versions that never fall

Another desk orders two exports by the time and the count of the updates behind them, and those include the marks that the person's names and texts match. A correction or an erasure can end a match, so [the version fell](bugs/pfif-version-falls.md).

Counting every mark for everybody would never fall, but each mark would then date everybody anew. Leaving marks out would lower the versions that partners already hold. A new field would help only partners that have upgraded. So a shelter keeps a row for each record whose version rests on a mark, and gives a later version whenever the basis changes. Two shelters can then give one person different versions, and the next write to that person puts them in order again.

## Figures

These are seconds of the shelter's CPU, in release builds on a busy machine, with the people of `floodline-lab intake --days 0`.

| request | 56,010 people | 2,000,010 people |
| --- | --- | --- |
| The first, which builds everybody, as each did before | 20 | 682 |
| With no change | 0.04 | 0.12 |
| With 100 changes | 0.10 | not measured |

The larger shelter's memory peaked at 803 MB.

Intake dates its records some days ahead, and such people are built at every request. So the shelter's clock was put forward by ten days. The larger shelter's request with 100 changes then built everybody, and there was no time for another. The smaller one did the same, once, when it had been run before the jump. The likely cause is that its first write announced a doubt about its clock.

**That trigger is too coarse.** Any device's notice about its clock raises the membership's revision, and so costs a whole run. A province may have many. Such a notice should build only the cases that the device wrote in.

## How it is tested

`crates/lab/tests/desk/pfif_feed.rs` plays seeded histories of links, marks, cards, imports, erasures, undos and expiries. After each act, two followers that poll at different rates must have every element that a whole export gives, and no element's version may have fallen.
