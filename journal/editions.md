# Districts and editions

**The product does not do this yet.** This entry records the design's ordering rules, and the model that tests them.

## The problem

Every summary goes to every shelter as its camp sealed it, and vectors, receipts and certificates grow with the whole fleet. That serves one valley. On `fork`,
a scenario of 40 camps in four districts with slow radios, one simulated run found sightings in 168 hours at p95, which is 2.03 times the limit that the lab computes.

The plan is to keep a camp's slices in its district. A district's publisher repacks their updates into *editions*: large, tightly coded batches that go everywhere.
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

## Where it attaches

`IndexedLog::add_slice` is the one place where updates enter a device, and it asserts that the vector admits them. Cuts will widen that test. The lab already reads each camp's district,
and prints the time to find in each.
