# Districts and editions

[Cores](cores.md) have since replaced editions. This entry describes the earlier design.

This entry records the ordering rules for editions, the model that tests them, where the product departs from the model, and what was measured.
[The coding of an edition](edition-coding.md) has its own entry.

## The problem

In a fleet of one district, every summary goes to every shelter as its camp sealed it, and vectors, receipts and certificates grow with the whole fleet. That serves one valley. On `fork`,
a scenario of 40 camps in four districts with slow radios, one simulated run found sightings in 168 hours at p95, which is 2.03 times the limit that the lab computes.

A divided fleet keeps a camp's slices in its district. A district's publisher repacks their updates into *editions*: large, tightly coded batches that go everywhere.
An edition's *cut* is the version vector of the slices that it stands for.

## The rules

| rule | its switch in the model | what breaks without it |
| --- | --- | --- |
| A slice depends on all of its hub's log, editions included | `SlicesDependOnEditions` | An update is shown before its past |
| A slice that no edition has covered for days is offered in any district | `OverdueSlicesLeaveTheirDistrict` | A district with no publisher is never heard |
| An edition has every uncovered update, whoever wrote it | `EditionsHaveVisitorsUpdates` | An update never arrives |
| A publisher leaves out only what the editions on its own disk have | `OnlyOwnEditionsCountAsCover` | An update is shown before its past |
| A cut that has grown is published, even with no new update | `GrownCutsArePublished` | A slice floods the province |
| An edition depends on every edition that its publisher holds | `EditionsDependOnEditions` | An update is shown before its past |
| An edition does not depend on its cut | `CutsAreNotDependencies` | One lost slice isolates a district |
| When a batch is split, each edition claims only its own slices | `EachEditionClaimsOnlyItsOwnCut` | A phone's cache goes backward |
| Each run of a publisher starts a new stream | `EachRunHasANewStream` | An update is shown before its past |
| An update is applied once, by its id | `UpdatesAreAppliedOnce` | Amounts count twice |
| A cut meets a slice's dependencies, and a write's | `CutsAdmitSlices`, `CutsAdmitWrites` | An update never arrives, or gets no receipts |
| A write waits until its past is met | `WritesWaitForTheirPast` | An update is shown before its past |
| A cache gets fresh copies, not a replay, if only a cut covers it, or if it predates the log's last admission by a cut | `CachesMetByACutGetCopies`, `CachesOlderThanASkipGetCopies` | Amounts count twice on a phone |
| A phone that changes district hands in its unsettled writes again | `MovedPhonesHandInAgain` | A write gets no receipts |

## The model

`cargo test --workspace --test editions` plays 20,000 seeded worlds of seven hubs and three phones, with concurrent publishers, moves and wiped disks. None breaks a check.
With any one rule switched off, some world breaks in the way that the table says.

The model has no bodies, signatures, custody counts or disk limits. It does not test when to publish, when a standby takes over, or how a device learns its district.

## Where the product departs from the model

**An edition is exactly the concatenation of the spans in its cut.** The model leaves out updates that earlier editions have. The product keeps them, so
every update in an edition has a known place in its camp's stream. That costs a second copy of each write that was placed twice, and it buys three things:

- A cache needs no fresh copies when it changes district. An update is within a vector if the vector has its camp place, or an edition that covers that place,
  so `Log::since` replays exactly what the cache lacks. The model's two rules about caches are not needed.
- A home device stores the overlap of an edition with its slices as a few ranges, and not as one repeat for each update.
- An edition is a function of its header and the slices. Any device that has the slices can build the same bytes.

**The home district is sent only the header.** It needs its own editions, because foreign editions depend on them. Sending them whole would make it pay for each of its
updates twice. A device that has dropped the slices says so, and is sent the edition whole.

**A second device signs each edition.** The first design audited editions afterwards, which detects a forgery and cannot undo it. A second shelter as the co-signer would
add a round trip of hours or days. So the witness is any device that the fleet's key certified directly, which is usually a keeper in the publisher's own camp. It builds the
edition from its own log, checks that no update comes before its past, and signs. The publisher signs last, so a witness cannot complete an abandoned draft. A publisher that has
found no witness for 20 seconds gives its slices to a border carrier, which can then be one.

This stops one device from forging an update or leaving one out of a span. It does not stop a publisher from having two different, sound editions signed for one place of its stream,
and so hiding one of them from the devices that take the other. Any hub can do that to its own stream. The next edition's hash chain shows it, and nothing undoes it yet.
Naming a stream after both its signers would prevent it, but a stream's name has only 32 free bits.

**Cuts are kept apart from the version vector.** Raising the vector by each cut would have left every dependency test as it was, but the vector would then name every stream in the province,
and it is copied into every contact and cache. `Log::meets` consults both. Every question of the form "does that peer have this?" must do so too, through `Log::peer_meets`.
One that did not made a hub from another district hold back every answer for good, which a hostile world found.

**Slices from before the division are not published.** The first edition depends on them, and slices that an edition depends on go everywhere.

**A slice leaves its district** in these cases, which `editions/scope.rs` decides:

| the slice, if no edition covers it | goes to |
| --- | --- |
| It has been held for ten days, or its district has no publisher left | Any peer |
| A border carrier took it, or it came from another district on a drive | Any peer |
| Its holder has changed district, and made it or has held it for two days | Peers in the new district |
| Its holder is a hub | That hub's keepers |

**Standbys keep no state.** Whether it is a standby's turn follows from its log: the age of its oldest unpublished slice, and who signed the latest edition. It also publishes any slice that
has waited six days, so a publisher cannot leave one camp out for good.

## What each change gained

These are simulated runs of `fork`, one each. The ratio is the p95 time to find over the limit's p95, and the hours are the difference between the two.

| seed | change, with those above it | ratio | hours late | worst district |
| --- | --- | --- | --- | --- |
| 1 | Editions as zstd columns, with headers at home | 1.569 | 47.1 | 1.819 |
| 1 | The adaptive coder, for editions only | 1.398 | 33.0 | 1.583 |
| 2 | Deltas, no digests, and pushed bodies | 1.381 | 33.3 | 1.582 |
| 2 | The same, with a later build and the run cut at hour 230 | 1.377 | 33.0 | 1.588 |
| 2 | Fewer carriers for waiting writes, and a smaller share for pushed bodies | 1.267 | 23.4 | 1.398 |

The last row's two changes were measured together, in a build that also had a small fix to deltas. Before them, pushed bodies took 19% of the bytes that vehicles received in passes that ended before their
summaries did, and repeats made editions 11.4% longer. Repeats now add 7.3%. They come from posted phones: each device that carries a waiting write places it when its past arrives.

That build on all three seeds, before receipts and parcels were kept in their districts:

| seed | ratio | hours late | p95 of each pair's own lateness | worst district |
| --- | --- | --- | --- | --- |
| 1 | 1.108 | 9.0 | 27.1 h | 1.149 |
| 2, cut at hour 230 | 1.267 | 23.4 | 39.9 h | 1.398 |
| 3 | 1.132 | 16.4 | 40.9 h | 1.166 |

With receipts and parcels kept at home, seed 1 gives 1.102, 8.5 hours, 26.6 hours and 1.146, and `check` passes.

A model of whole slices on the same contacts, without bodies or causal order, was used to choose what to build. It is optimistic by about 0.1. Its base has 7 bytes an update and 1,200 a slice at home,
4.7 bytes an update in editions, and 18 KB of other traffic in a pass.

| modelled ratio | `fork` 1 | `fork` 2 | `fork` 3 | `basin` 1 |
| --- | --- | --- | --- | --- |
| Updates take no bytes, so only the detour through the publisher counts | 1.020 | 1.069 | 1.001 | 1.023 |
| The base | 1.045 | 1.199 | 1.031 | 1.061 |
| 3 KB of other traffic | 1.043 | 1.171 | 1.029 | 1.057 |
| Half the signature bytes in slices | 1.040 | 1.153 | 1.022 | 1.051 |
| A home peer that lacks the slices is sent only their edition | 1.040 | 1.145 | 1.042 | 1.055 |

The last row was expected to be the largest gain, and it is not. It would also leave gaps that parcels need filled, so it was not built. With slightly different sizes, the same model gave two more answers.
Sending editions whole at home raised the ratio from 1.39 to 1.75 with zstd columns, and from 1.04 to 1.06 with today's sizes (seed 1). Publishing at every contact gained nothing on any seed.

Seed 2 misses the target of 1.15. Most of its largest district lies behind a few rare passes, and one of those leaves from a camp with no laptop, whose hub cannot send deltas.

## What failed

Letting a handheld drop a slice because an edition covered it broke the promise about eviction in 2 of 120 hostile worlds: an edition is no copy for custody. Such a slice is now stepped over.
A keeper that has changed district may therefore keep its last few days of that district's slices for good.
