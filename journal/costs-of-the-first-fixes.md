# What the fixes between `0d8df1a` and `d0c3401` cost

This is the record of each change of format or protocol up to release 0.1.0, with its cost and its effect on older folders. Later work has replaced some of them.

## The store

The store's format goes from 7 or 8 to 9, in which a record may have a count that restarts from a removal. An older folder opens with all its data, whether it was stopped or killed, and its first commit makes it format 9.
An older program then refuses it with "the store is in format 9". There is no way back, so copy the folder first if you may want one. `floodline verify` does not upgrade it.

| change | cost |
| --- | --- |
| The first page has an epoch, which ties the log to its database | One more page in each log. A `store.db-wal` that is left beside another `store.db`, or none, stops the device until somebody moves it |
| The store records its fleet and device | A new enrolment needs a folder without the old store |
| A start writes the log again and folds it | Usually up to 1 MB of writes on a handheld, and 4 MB elsewhere, after a crash |
| A repair keeps notices, and may leave files named `store-repaired.*` and `store-rescued.*` while it runs | Do not remove a file whose name starts with `store` while a repair is unfinished |
| A device on a full drive leaves an empty `store-unsaved`, and empty `store-notice-…` files for each ruling or annulment that it hears, until it can write again | If it is restarted meanwhile, its next write depends on all that it holds |
| A device on a full drive gives its data to hubs and vehicles over a new kind of link, in wire version 9 | One handshake and a list of offers for each of them, every 5 minutes. A write that it gave may get a second place once it has room |
| A handheld keeps its cache through damage to its log, to most of its state or to some cached records, and notes that in three new rows | It asks its hub to list its records, and takes back any that it had released |
| A device with no room for its repair keeps its intact rows in memory, and reads the long ones that do not fit from the damaged files | Up to half of the free memory, until there is room. If it reads the files, it goes through them again after each try at the repair, and answers nothing meanwhile |
| A repair that builds the view again notes in a new row what the device may have shown, and `status` has `rolled_back` | Until the device has that again, has met a shelter or a vehicle (and waited up to 12 hours for what that lacks), or is told to carry on, its earlier records and its lists answer "catching up" even to a new session. So does a record with a stranded edit, however many handhelds are in range |
| A shelter that waits after such a repair notes in another new row what was left in its log, and when | A few bytes for each writer, until the wait ends. It shows the records that are made later |
| A device notes in a new row when it starts to write with no neighbour, and a repair notes in another what the intact rows say was shown | A repaired device waits up to 12 hours after a vehicle for a lost write of its own that may have left it, which includes all from before the upgrade. It does so too for what those rows name, and its kiosk stays closed meanwhile |
| A repaired shelter on a full drive ends each handover by asking for the slices that it lacks, to see which records it may show | Up to about 128 KB from each receiver every 5 minutes, until it has seen enough. An earlier release hangs up at the question, which does no harm |
| A restored shelter keeps in a new row what its old receipts say that it had, and `status` has `rolled_back` meanwhile | A restart no longer ends its wait. A vehicle or `floodline carry-on` does |
| A stocktake is refused while one of the device's own amounts for that count is stranded | Run `floodline stranded --write-again` first |
| The rows that say how far the cache and the writes have got are kept twice | One more small row in each write's commit, and in each folding of the cache |
| A read error no longer starts a repair at once | A large store with an unreadable block needs `floodline verify --repair`, or ten minutes of failures while it runs |
| `status` has `lost_writes` and `may_have_lost_more`, and `duty` may be `read_only` | None |
| `floodline.toml` is synced when it is made | Only its owner can read it |

## Copies and reach

**The wire version is 10. It was 7 at `0d8df1a`, 8 at `83838f7`, and 9 at `98ac347`.** Devices of different versions ignore each other's beacons, refuse each other's links, and log that
the older must be upgraded. Upgrade a camp and the vehicles that serve it together. Folders and drives do not carry the wire
version, so those of `0d8df1a` are read as before, and a drive can take news between the versions meanwhile.

| change | cost |
| --- | --- |
| Writes that wait for their dependencies are listed to vehicles and shelters, and carried whole | Such a write may get several places. At most 2 MB of them cross a contact at a time |
| A device that was enrolled late sends its certificate ahead of its writes | One notice at a join |
| Receipts of a camp's keepers are passed to a parked vehicle or a visiting laptop that asks for them | Nothing in a pass of a vehicle that has no unmarked writes |
| Members act as [repeaters](repeaters.md), and beacons list the hubs that their sender is linked to | One more beacon in a pass. Each hop takes the radio once more. A member sends a beacon for 3 seconds now and then, and all the time in a camp of two |
| A member leaves a hub that has not answered a ping in 20 seconds. A hub steps down only after a handshake with a better one | A hub that stalls for longer costs an election |
| A member whose hub has been silent for a second after a ping gives a vehicle its writes and its log itself | Those writes may get two places, and the member may have to subscribe again |
| A hub pings its members when a keeper stalls | Two short messages for each member, at most every 30 seconds |
| A hub pings a member behind a repeater that has not answered for a write. Members call a vehicle or a lone hub that has no link to their own every minute, not every 10 | Two short messages. While such a device hangs in range, members send beacons for 8 seconds in each minute |
| A vehicle remembers the shelters that are behind its floor, in a new row, and fetches slices again for them | Those slices cross a pass twice, and take up to a fifth of its disk |
| A handheld hub or a vehicle does the same for a truck that is stuck behind its floor at two contacts, or a drone or a hub that asks for slices again, and notes those in a new row | The same. Each peer that it helps is sure of an equal part of that fifth. Unless it is helping a shelter, 96 KB of news go first in each contact. To make room, it may let go of newer slices that three shelters have |
| A full vehicle fetches slices again for a shelter that is behind | They take room that was kept for its crew's writes, down to about 16% of its disk |
| A device asks again for what it declined while another peer was sending it, if that never came | One more list of offers |
| A read has `pending_values`, for a field with a value that has not arrived | None. `fields` and `pending` are as before |
| A member gives receipts for its latest 1,024 streams, and a hub asks for others. A long receipt goes on in the next volume | One more round trip for a very old write |
| A message may be 8 MB on any link, and a vector may have 524,288 streams | A hostile member can make a peer buffer that much |
| A device that was declared lost and is running publishes a `Found` notice, so that its asks are answered | An older program cannot read that notice, in a folder or on a drive |
| A hub's answer has at most 4 MB of bodies, or 256 KB on a link that has proved too slow, and names the search that it answers | A phone shows the rest of a very long record as pending |
| Writes overtake one device's flood of summaries | Up to 512 KB cross such a contact twice |
| Every member announces which hub it has, so that two groups which touch only at two members find each other | A broadcast of 18 bytes on each network, once a minute. A member that hears an unlinked hub's member repeats for 3 seconds in every 3 minutes |
| With fewer than three shelters, a vehicle that is over 60% full does not pledge what three others have pledged, and drops it after delivery | Handhelds keep those third copies, so they fill sooner. That vehicle's receipts come 3 seconds later |
| The signatures and dependencies that a slice leaves out go from every camp to the first vehicle that takes it | 6% more bytes in contacts in `gorge --cut-off`, and 34.6 bytes an update where it was 23.2. They cross only in a pass that has room after all its bodies |
| Edits' bodies go to a handheld hub that is nearer to a shelter which lacks them, after 8 hours on a vehicle. So does any body that is not lasting after 36 | They take spare room in that pass, and up to a twentieth of a busy hub's disk |
| A vehicle pings its hubs while a write of its own is short of copies. A member that hears a revoked hub repeats for its own | Two short messages every 15 seconds, and one more beacon while the revoked hub is heard |
| A handheld lends the room that it has set aside for writes of its own that have no place yet | Once they have one, its cache may wait for a vehicle to take the lent room's copies on |
| A hub tells a writer when stand-ins have its write, and hushes a neighbouring hub at once | One short message for each such write. Two hubs' exchange waits for a burst to end |
| With fewer than three shelters, a shelter's anchor names every writer whose updates are on three disks | About 8 bytes in that notice for each run of a device that has written |
| A light parcel of edits that is 36 hours old goes ahead of a backlog of other parcels | Where passes are full, other bodies wait for those bytes, which are about 6% of all bodies in `valley-100 --faults` |
| A handheld hub that has refused a parcel for another route asks for it again once the vehicle has taken one away | The vehicle lists its offers again in that pass |
| A hub asks a member for bodies that the member wrote, when somebody has sent for them and the hub lacks them | Two short messages for every 8 bodies, and the bodies. For an edit, the phone reads through the bodies that it keeps |
| Where fewer than three camps have a shelter, a body goes on to second laptops until three shelters have it | One or two more copies of each body |
| With fewer than three shelters, a hub looks for receipts at the first place of a write that was placed twice | It reads that writer's latest slices once more |
| A hub asks again which records a wiped member wrote, if it could not use the report | A round trip for each such report, and a contact for each part of one that was too large |

## Order and reads

Older folders and drives are read as they are. New link messages send long refreshes in parts, list a device's records after it has lost its disk, and tell a handheld which records its past may include.

| change | cost | an older folder |
| --- | --- | --- |
| A record names each device's last 4 writers, up to 1,024 in all, and not just 32 | About 8 bytes each | A record that had passed 32 stays unnamed |
| A write names up to 256 writers that it depends on, not 16 | Up to 2 KB more inside a camp | Unchanged |
| The name index has tombstones for replaced names | 12 bytes each, except on shelters | Names replaced before the upgrade can be listed as leads until they are trimmed |
| A shelter saves what it has shown before it answers | A sync for each read that shows something new | Unchanged |
| New rows note a handheld's horizon, and the records that it is taking back | About 4 bytes for each device in the fleet | A device that lost a disk before the upgrade takes its records back now |
| A hub sends its horizon ahead of each answer or refresh that has others' writes, and a handheld keeps two copies of it | About 4 bytes for each device that has written since, also to phones that nobody is reading. A read that brings news can rewrite both rows | The old row is dropped. Until the handheld meets a hub, a blind edit reads as "unavailable here" |
| A handheld notes the id and time of each edit to a record that it has no copy of, and lists them as `own_writes` | About 14 bytes each, until a copy comes | Edits from before the upgrade are listed while they are in the outbox |
| A hub tells a member when bodies that it asked for have come, and makes copies from its log for a member that has lost its disk, or for a vehicle's crew | The hub may read up to 24 MB of its log | Nothing stored changes |
| A handheld or a vehicle names up to 4,096 writers in a write that it hands in, and keeps a list of over 256 in a new row | Up to about 35 KB in that write, in a subscription, and on disk at each read that shows something new | The old row keeps its meaning |
| A laptop whose log nobody follows gives a full member the signed writes of its own that the member is about to show | Up to a thirty-second of the member's disk | Nothing stored changes |
| A full vehicle asks a shelter or another vehicle to refresh its crew's records | The peer reads its recent log, at most once a minute | Nothing stored changes |
| A new row has the time until which a session waits for text from a lost disk | None | The day of waiting starts at the upgrade |
| A new row marks a repair that emptied the cache | Until a neighbour is its hub, the device answers "unavailable here" for any record that has only its own edits | Nothing stored changes |
| A record's view may have `outdated: true` | None | |
| No timer places a write without its past. `coverage` and `status` may have `held_back` | A write whose past is gone waits for a person's ruling | What a timer has already placed stays shown |
| Fields named `again/ID` mark a write that was written again, and carry its amounts | A field or two for each | An older program shows the fields and does not count the amounts, so upgrade every device before any ruling |
| A device that ran `stranded --write-again` under `0d8df1a` names each of those stand-ins in an edit of the field `again/ID/as` | One small write for each, at its first start | Until those edits arrive, `held-back --write-again` [makes the writes a second time](bugs/ruling-before-the-writer-is-upgraded.md) |
| A device refuses a client's edit that sets an `again/ID` field, unless it is a copy of an edit that is stranded or held back there | Such an edit can be written again only at a device that lists it | Nothing stored changes |
| A record keeps hidden notes of which fields were written again, and of whether the original has arrived | About 30 bytes for each. A stocktake or amount that could give a wrong count is not written again | Records that have no `again/` fields are unchanged |
| A create that is written again is an edit to the same record, with the kind in its marker. A new record with any other marker is refused | None | A device that takes one from a drive before its own upgrade reads that record as partial until it is upgraded. Records that an earlier ruling gave a new id keep it |
| A log adds advice to a stand-in, in a refresh and in a handheld's journal, that says whether its original came first | About 30 bytes for each, and a scan of the log's table of contents if the original is there | What a record has already decided stays |
| A revoked peer is sent `TurnedAway` after the handshake, and `status` may have `turned_away_by` | Its link may stay open for 2 seconds | Unchanged |
| Each amount after a removal names that removal, which a record then stores as a count from zero | About 9 bytes in each amount until the next stocktake. Each also depends on the record as its writer had it | An older program ignores the name, so a record that it merged reads as unset at a count of 0 until it is upgraded |
| The first start mends the records that an older program merged from a newer one's drive, and a new row says so | That start reads every record once, and the log too if any has an unset field. A handheld asks its hub for new copies of such records, so upgrade the hub first | A handheld's index may drop a supply that has an unset field, until a shelter sends another copy |
| A record keeps a hidden note of an edit's claim to replace an update that has not arrived | Nothing for honest edits, except in a phone's copy of a record that it edits without having it | An older program hides the note, and does not act on it. What it has merged stays |
| A record has a hidden note for each field whose amounts come to zero | The field's name and 10 bytes. A ruling on an edit that sets or unsets a field with amounts is checked as a stocktake is | Amounts that had cancelled have no note, so outside a supply they are taken for none |
| A handheld that asks a vehicle for a refresh lists its records that name no editors | About 12 bytes for each | Such a record no longer keeps the rest of the cache stale |
| A handheld notes the last amounts in its own counts, and its earlier runs | Up to about 4 KB for each count, and 6 KB | Amounts from before the upgrade are not noted, so carrying on shows them as a dispute |
| New rows note the records that a wiped device had no room to take back | About 30 bytes each | Records that were skipped before the upgrade come back only after another repair or lost disk |
| A hub asks shelters about all of a wiped member's writes that its log has skipped, and a shelter answers an edit's id with its record | Up to one more report of 256 records at each contact, until all are asked for | Nothing stored changes |
| A device that is catching up saves its running time more often just after a start, in two new rows | About 11 syncs after each start | Earlier restarts count as 15 minutes each |
| A vehicle that lacks a record which its crew has edited asks a shelter in range for it | The shelter reads its recent log, at most once a minute | Nothing stored changes |

## Links and the running process

- **Staff sign in only on the device itself.** Browsers elsewhere on the camp's network get the kiosk, and their old sign-ins no longer work.
  Each handheld serves its own desk.
- **The first account** takes `floodline staff NAME`, once the device has a record or a neighbour.
- **Session tokens** gain an 8-byte tag. An older token still keeps its client from being shown older records. It no longer adds to what the
  device's next write depends on, which mattered only after a lost disk. The next reply replaces it.
- **Idle links** are probed from both ends every 45 seconds, where the end that dialled used to wait 5 minutes.
- **A link is kept while new bytes arrive on it**, however long its own bytes stay unacknowledged. On a link so slow that TCP has already
  backed off, a death can be noticed up to one retransmission later.
- **A peer in `peers`** is taken to have gone after 90 seconds without a beacon, and not 4, unless its broadcasts are heard too.
- **With `require_token = false`**, the API must be called by its address or as `localhost`.

## Backups, enrolment and revocation

**Drives.** A drive that `0d8df1a` filled is still taken, and can be added to. New boxes are signed by the device that filled them, have a list
beside them, and may have whole writes, single bodies and the desk's standing searches and staff list. An older program takes the slices and parcels from such a drive, calls the new
kinds of piece false, and exits 1. Do not let it *fill* a drive that matters, since it overwrites files.
An old box is unsigned, so whatever a revoked device signed in it needs `--trust-revoked`, and the first fill after the upgrade copies everything again into signed boxes. `drive take` now exits 1 if it leaves anything out.
Once a device knows of any revocation, its boxes are locked to the devices that it knows and accepts, at 40 bytes a box for each. Any other device needs `fleet.key` to take them, and an older program cannot.
`floodline drive` must be of the same version as the running device.

**Rulings.** There are three new kinds: a readmitted volunteer, an annulment signed with the fleet's key, and a ruling that is made again after one. Older rulings keep their encoding.
Each `revoke` or `lost` now makes three notices, two of them of that last kind, so that a forgotten annulment does not void it. After about 32 repeats, [a repeat only replaces the first notice](bugs/revoke-after-many-repeats-does-nothing.md). An older program passes that on, but heeds it and can annul it only once it is upgraded.
The messages of `join` have changed, so a volunteer and a shelter must both be upgraded.

**Two histories.** A shelter checks one more signature for each slice, and reads each update that has two places once more, to [notice a device that signs two histories](bugs/two-histories-split-the-shelters.md). Its status gains `forks`.
A writer checks a place against its own log before each mark.

**Camps.** A camp that is added after the first list gets a number that is drawn from its name, and takes up to two more bytes. Existing camps keep theirs, and older peers accept the new numbers.
If an earlier release has added a camp, run `fleet catch-up` on every other copy of the key first, or that camp [can get a second number](bugs/stale-key-gives-one-camp-two-numbers.md).
Once a key has added such a camp, use only this release with that key and with the folders that it makes: an older program misnames the camp, and its `fleet list` crashes.

**Numbers and keys.** Devices that are enrolled after the first list get random numbers of up to ten digits, which cost up to four more bytes wherever one is sent. Existing numbers stay.
An older `fleet.key` works as it is, but needs `enrol --first` if it has enrolled nobody yet. Later shelters' ranges of volunteers' numbers are drawn at random, and those that were delegated keep theirs. A data folder gains `spare.key`, which is as secret as `device.key`.

## Edits, counts and searches

Updates are encoded and signed as before.

- **Retry keys.** A key's row gains an 8-byte digest of its write. A row from before still answers a retry, and cannot refuse a different write.
  The command line and `floodline-client` now give every write a key, so the ring of remembered keys turns over sooner.
- **Refusals.** A client that reused a key for a different write, or sent one of the values that [the API](../docs/api.md) now rules out, gets an error where
  it used to get a success. Such a value that is already stored is kept. If it is nested too deep, it reads as a string of its JSON text.
- **Older keys** are kept as fingerprints, in new rows, at up to 1.2% of a handheld. Keys that had been forgotten before the upgrade stay so.
- **Counts that a handheld has shown** are kept in new rows, of up to 512 bytes for each 32 KB of capacity. An older program ignores them, and does not keep them up to date.
- **An edit may name the `version`** that it read. Without it, an edit whose `seen` is not empty must name a guest's check-out to replace it.
- **A camp's news** is not dated by the own writes of a hub that [may be away from it](bugs/visiting-laptop-freshens-its-camp.md), so it can look older than it is.
- **Replies** gain `more` and `sent_out` in a search, and `clock_suspect` in a camp's news.
- **Searches that were sent out, and fetches,** are kept by the handheld that was asked, in a new row of up to 8 KB, which an older program ignores. It repeats them to each new hub,
  and the searches every hour, until two days after an answer. A new hub therefore asks a shelter again. The messages are as before, but an older hub sends a repeated search out after each answer.
  A standing search from before the upgrade is sent out once more.
- **A shelter's answer to a search** also has the rosters of guests who have left, and a handheld indexes every edited guest of a roster that it has forgotten. Both take room among its names.
- **A search's `next`** is no longer a count of hits. Send it back as `skip`, unchanged.
- **A phone keeps the bodies of its last 8 long records in memory,** up to 16 MB, and names them in a read. One that has lost a disk asks its hub before it releases a record.
- **Links.** A hub's answer to a search says whether it stopped short, and a shelter's report names the searches that did not fit in it.
  A report from before cannot be read, so its search goes out again.

## The desk

- **An index of links and marks.** It adds rows to the table of names: two of about 30 bytes for each link, and one for each entry that is connected to a mark
  of "do not disclose". An older folder is indexed when it is opened, which reads every record once. An older phone's folder cannot tell which marked records it had already dropped.
- **Link messages.** A member can ask its hub for links and for marks, and for a later page of a search.
- **The API** gains `/v1/links`, `/v1/marks`, `/v1/marks/accept`, `skip`, `next` and `departed` in a search, `keep` in an edit, `withheld` and `departed` in a record, and `by_shelter` in a value.
- **New fields** are `follows`, `withheld/as`, `restored/FIELD` and `of/GUEST/since`. Records without them are read as before. Linking, correcting or checking out a guest takes one more write, once.
- **Marks that a handheld lifted are in force again**, as are those that a revoked shelter lifted. Lift them at a shelter.
- **Availability.** A device that may lack a mark [shows nobody](../docs/families.md) on its kiosk, on paper or in an export, and a vehicle never does. More namesakes of a marked person are hidden than before.

## Imports and exports

- **New fields** say what was last imported: `imported`, `of/GUEST/imported`, `pfif/digests`, `pfif/date`, `pfif/revised` and `pfif/copy`. They travel in
  summaries, and add up to about 150 characters to each imported guest, supply, person and note. An imported note takes one write, where it took two.
- **`imported-export`** and `of/GUEST/imported-export` add up to about 110 characters to a supply or guest that was edited in an export. A supply's `imported` also has its sheet's date.
- **An export's `version`** is 13 characters longer for every guest, and for a supply that has been edited in an export.
- **A retracted note that was never imported** now takes one hidden record, even if its person has been withdrawn. A change to a person's name, age or sex takes one write for each of their imported notes.
- **The index of links** has two more rows for each imported person and note, so that any device finds them by id. Fields named `name/…` are indexed as names.
- **Earlier imports have no digests.** When such a sheet is imported again, a bed or a sex that differs becomes a dispute.
  So does a stocktake with no date, after a hand-out or a recount, unless its file has been saved since. A note that an earlier release imported may stay, marked `earlier:`.
- **A file's age** goes with an import, and is stored with each row. A sheet that was saved before the last one replaces nothing until it is saved again.
- **A stocktake's `updated`** is read in more forms, and its file's time counts even if it has a date, so more rows are kept beside a later hand-out. To date the hand-outs, an import may read a shelter's whole log once.
- **An export's `version`** has a checksum of 5 characters, which earlier releases ignore. A row whose `version` has been edited is left out.
- **The kiosk** counts guests who have checked out among a person's namesakes, so it gives fewer places.
- **A shelter remembers when it exported,** in one small row for people and one for each roster. A guest's `version` also names the shelter and that time.
  An export from before the upgrade is not remembered, so if the clock was fast then, another fleet may still leave the next one out as older, by name.
- **Every imported row is remembered.** Each time that a sheet or an export changes a guest or a supply, the row before stays in the record's summary, as a field
  `imported/…` or `imported-export/…` of up to about 150 characters. Rows that were replaced before this release are not known. A row that would undo a later import is now left out,
  with an exit code of 1. That includes a file whose only edit has been typed back. **The API** gains `counted` in a value.
- **More small fields.** A check-out at the desk takes one more write, for `of/GUEST/left-as`. Guests who left earlier have none. `kept/…`, `follows/place`, `imported/notes`,
  `pfif/born`, `pfif/edition`, `pfif/news` and `pfif/filed` go with writes that were made anyway. A row's `version` also ends with the mark of its fleet and camp, of about 15 characters, and a guest's with the number of their roster's updates and the time of their last change.
- **A reply of marks** gains `held_back`, on links and in the API. A value gains `stands_for`.
- **A withdrawn person who was never imported** now takes one small record, with no name.
- **Exports.** Sheets gain the columns `notes`, `disputed` and `version`. A PFIF note's id now names the person that it is filed under, and no longer changes with
  its status, so a system that has an earlier export gets some notes a second time. An export of people keeps the ids that it has written in memory.
- **Exit codes.** `floodline export` exits with 1 if the file lacks something, which is usual for people at a shelter that has only some of the long text.
- **Speed.** In one run each, on a busy machine: a sheet of 1,000 guests for one roster took 12 s to import and 12 s to import again, where it took 8 s and 5 s.
  A file of 1,000 people with a note each took 8 s, where it took 36 s.
- **A page of a list** that a hub sends to a member ends at about 128 KB.
- **A sheet's `place`** no longer matches another camp's. **The API** gains `camp` in a record.
