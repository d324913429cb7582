# Journal

Each file here records one design decision: the problem, the options that were tried with their numbers, and the choice.
Single bugs are in [bugs/](bugs/README.md).

Entries use the words and the file names of their time. The code now says *segment* for slice, *bundle* for parcel, *cache* for pocket, *lease* for loan, *position* for place, *membership* for roll and *gossip state* for board.

- [What fills the passes of a camp that has been cut off](a-cut-off-camp.md)
- [A handheld's memory, and how far back it remembers names](a-handhelds-memory.md)
- [A hub's health](a-hubs-health.md)
- [A phone's memory](a-phones-memory.md)
- [The access log](access-log.md)
- [First copies of addenda, and fewer asks](addenda-first-copies.md)
- [Notes on other districts' records](addenda.md)
- [The baseline](baseline.md)
- [What an idle handheld hears](battery.md)
- [Slices behind a lost place](blocked-slices.md)
- [Bugs in the protocol](bugs.md)
- [Build and test times](build-and-test-times.md)
- [Camps under a backlog](camps-under-a-backlog.md)
- [Carrying alarms](carrying-alarms.md)
- [A handheld that has shown what no log has](carrying-on.md)
- [Charging simulated devices for computing](charging-for-computing.md)
- [Changes to the fault tests, reviewed](checker-reviews.md)
- [Checking release 0.3.0 from outside](checking-release-0-3-0.md)
- [Checking the first fixes after release 0.3.0](checking-the-first-fixes-after-0-3-0.md)
- [Checking the promises](checking-the-promises.md)
- [Comparing names part by part](comparing-names.md)
- [Confirming each position once](confirming-positions-once.md)
- [Fewer segments, and cores first at home](cores-first.md)
- [Cores replace editions](cores.md)
- [What the fixes between `0d8df1a` and `d0c3401` cost](costs-of-the-first-fixes.md)
- [Counting each step's work](counting-each-steps-work.md)
- [CPU in a valley and in a storm](cpu-in-a-storm.md)
- [Custody, and who may let go](custody-and-eviction.md)
- [The desk](desk.md)
- [Finding each other, and noticing silence](discovery.md)
- [Districts: what stays at home](districts.md)
- [What a USB drive is](drives.md)
- [Earlier figures of one device](earlier-device-figures.md)
- [Earlier results in one valley](earlier-results.md)
- [The bytes of an edition](edition-coding.md)
- [Districts and editions](editions.md)
- [An edit to a record of which the device has no copy](edits-with-no-copy.md)
- [Encryption at rest](encryption-at-rest.md)
- [Streams that have ended](ended-streams.md)
- [Ending an operation](ending-an-operation.md)
- [Enrolling volunteers far from the coordinator](enrolment.md)
- [Erasure](erasure.md)
- [Passes on fast radios](fast-radios.md)
- [Planning ferries](ferry-planning.md)
- [Fixing in place](fixing-in-place.md)
- [Flash wear](flash-wear.md)
- [In what order summaries flood](flood-order.md)
- [Following a shelter: the feeds, and tokens with scopes](following-a-shelter.md)
- [Forgetting old writers and old receipts](forgetting.md)
- [Freeing a device that signed a write which nobody takes](freeing-a-stranded-device.md)
- [Draining a camp that has filled](full-camps.md)
- [What belongs on a full pass](full-passes.md)
- [Full-size runs, before and after the work on speed](full-size-runs-of-the-bug-round.md)
- [Harsh worlds](harsh-worlds.md)
- [A headquarters](headquarters.md)
- [Hostile worlds of several districts](hostile-districts.md)
- [What a handheld holds](hubs-keepers-and-pockets.md)
- [Imports that do not guess](imports-that-do-not-guess.md)
- [Folding summaries into the index](index-in-steps.md)
- [Indexing receipts, and other walks of a backlog](indexing-receipts.md)
- [Lasting copies across a border](lasting-across-borders.md)
- [The replica's lower layers as crates](layers-as-crates.md)
- [Destroying a key takes a proof](leaving-with-proof.md)
- [Reading back an edit, with no hub](loans.md)
- [Sealing, reading the log and importing in steps](long-jobs-in-steps.md)
- [One scenario on many machines](many-machines.md)
- [Mending a store in place](mending-in-place.md)
- [Mixed versions](mixed-versions.md)
- [Name search](name-search.md)
- [Naming a write's past](naming-the-past.md)
- [Offering a backlog](offering-a-backlog.md)
- [The baseline against later commits](old-against-new.md)
- [One owner for accounts, sign-ins and the folder's passwords](one-owner-for-accounts.md)
- [One position for a write](one-position-for-a-write.md)
- [One rule for every drop](one-rule-for-drops.md)
- [One rule for which entries are one person](one-rule-for-people.md)
- [A write that is on one disk only](only-copies.md)
- [Overload](overload.md)
- [Putting other stores in lockstep](peers.md)
- [A PFIF feed that builds only who may have changed](pfif-feed-follows-changes.md)
- [Phones that return together](phones-that-return-together.md)
- [A place's camp, and the time of a sighting](places-and-times.md)
- [Running on phones and on Windows](platforms.md)
- [Pooled indexes, and what a simulated write costs](pooled-indexes.md)
- [Postings by word](postings-by-word.md)
- [Priming the coder](priming-the-coder.md)
- [What we took from earlier systems](prior-work.md)
- [The promises, again](promises-again.md)
- [An independent check of the promises, in three districts](promises-in-three-districts.md)
- [Sending a body ahead to a waiting family](pushing-bodies.md)
- [A probability that two entries are one person](record-linkage.md)
- [Sharing a relay among askers](relayed-answers.md)
- [Repairing in little room](repairing-in-little-room.md)
- [Repeaters](repeaters.md)
- [Repeated updates in a fleet with no faults](repeats.md)
- [Moving the replica's methods onto its parts](replica-parts.md)
- [A pocket that stands still](rescuing-pockets.md)
- [Resuming a rescue](resuming-a-rescue.md)
- [Rolling out to a camp](roll-out.md)
- [Where bodies go, and whether the score earns its place](routing-bodies.md)
- [Screening every string that leaves the staff's hands](screening-every-string.md)
- [Search on all cores](search-on-all-cores.md)
- [Searching for all that agree](searching-for-all-that-agree.md)
- [Searching from outside](searching-from-outside.md)
- [The first and last bytes of a pass](short-contacts.md)
- [Short forms of notes and small bundles](short-forms.md)
- [Simulating a province](simulating-a-province.md)
- [Small and full phones at a border](small-devices-at-borders.md)
- [Sorting a list as a whole](sorted-lists.md)
- [Staff's own browsers](staff-browsers.md)
- [Roles for staff](staff-roles.md)
- [Deriving standing searches from the reports](standing-searches.md)
- [A stolen publisher cannot hide an edition](stolen-publisher.md)
- [The storage engine](storage-engine.md)
- [Strays, and where `--draft`'s bytes went](strays.md)
- [The log: streams of hubs, sealed into slices](streams-and-slices.md)
- [The desk on large inputs](the-desk-on-large-inputs.md)
- [The desk's own rows, and erasures that can be undone](the-desks-rows-and-erasures.md)
- [The lab: one engine, with a clock for each camp](the-lab.md)
- [The whole province, and the last full-size runs](the-whole-province.md)
- [Thin links](thin-links.md)
- [Three disks in two minutes](three-disks-in-two-minutes.md)
- [One estimate of the time](time-estimate.md)
- [Timing a release against the last one](timing-a-release.md)
- [Timing the work on speed](timing-the-work-on-speed.md)
- [Copies in transit](transit.md)
- [Writing from a stranger's phone](visitors.md)
- [What a device waits for after a repair or a wipe](waiting-after-a-repair.md)
- [Letting a walker do what a vehicle does](walkers-as-vehicles.md)
- [What a core costs on a starved pass, and why `basin` stays late](what-a-core-costs.md)
- [What a start rebuilds](what-a-start-rebuilds.md)
- [What may hide a death](what-may-hide-a-death.md)
- [Where a find waits when people move](where-a-find-waits-when-people-move.md)
- [Where a find waits](where-a-find-waits.md)
- [Where the processor's time goes](where-the-time-goes.md)
- [Witnessing an erasure](witnessing-an-erasure.md)
- [Work that follows what has changed](work-that-follows-what-has-changed.md)
- [Each writer answers for its own copies](writers-own-their-copies.md)
- [Writes first under overload](writes-before-pages.md)
