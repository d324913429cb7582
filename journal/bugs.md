# Bugs in the protocol

The replica scored 1.000 on `creek` on its first day, and broke a promise in about a fifth of the hostile worlds that had no fault
at all. [How they were found](checking-the-promises.md) is told elsewhere. This is what was wrong. Stories are in
`crates/lab/tests/stories/mended/`; each was cut down from a failing world, unless it says otherwise.

## Wrong answers and lost data

| symptom | cause | fix | story |
| --- | --- | --- | --- |
| A handheld showed the hub's copy, lost the hub, edited, and showed its edit alone | It did not remember what it had shown | A set of fingerprints on disk. Such a record is "unavailable here" until a hub sends a copy | `shown-then-edited-alone` |
| The same after a wipe | The set went with the disk | The token counts its entries, so a new disk learns that it has forgotten | hostile worlds |
| An edit just after a read did not replace what was read | Only one copy was remembered, and not if it had a subject or the pocket had moved | The last copies are *glimpses*. The hub says which are still exact, and a stale one still says what an edit replaces | `edit-after-a-glimpse` |
| A sighting was shown, and its subject was unavailable | The second read timed out; or the record was kept before its create came; or a release overtook a read | Subjects come with an answer, and with a late create. A subject is not released | `subject-on-a-slow-radio`, `create-after-keeping`, `released-during-a-read` |
| A record that was edited blind stayed partial | Its pocket had lost places, and nobody could say that they held no edit to that record | A hub lists the edits that are on fewer than three disks, and a vehicle sends a copy if none of them is to that record | `blind-edit-in-a-pocket-with-lost-places` |
| A pocket asked for help at every pass, and got none | It asked the first vehicle in range, which was a full drone parked in the camp | It asks again on a link only when that log has grown | `stale-drone-takes-every-plea` |
| An edit waited for a create that was lost, and that its writer had never been shown | It named the create of whatever copy it was made to | A create that was shown is in its past already, so it names only what it replaces | `edit-of-a-create-never-shown` |
| **A wiped handheld showed its own record without its own create** | It had edited it blind, and only a client's token could tell it that an earlier disk may have known the record | So does a refresh with own writes that it does not remember | `blind-edit-of-a-forgotten-own-record` |
| **A repaired handheld showed its own sighting, and the subject was unavailable** | A writer was taken to have its own records' subjects, but they went with the disk | A create that it does not remember waits for its subject, like another's | `own-sighting-outlives-its-subject` |
| A handheld called its own record unavailable | It skipped past the create while the pocket's copy was unconfirmed | Coming up from below the floor takes a copy of every record | `own-record-below-the-floor` |
| A repair dropped intact slices and parcels | `salvage` kept only loose entries | They become *strays*, and are taken back when the log admits them | `salvage-keeps-slices` |
| A repaired handheld showed an edit without its create | Salvaged writes were laid on an empty pocket | They are handed in, but shown only once placed, and new writes do not wait for them | `salvaged-edit-without-its-past` |
| A shelter's own text was pending there | It has no pocket, and another shelter held the parcel | A body that leaves the outbox stays, unless the hold has it | `second-shelters-own-body` |
| A count was pending though its device had set it | Too wide a rule for records with no create | Only a count with no value is pending | hostile worlds |
| A full handheld stopped with a full disk | The index was folded with no look at the room | A row that does not fit is forgotten | `index-overruns-the-disk` |
| A nearly full handheld's store refused every commit, for good | Hundreds of writes settled at once, and their bodies moved to the pocket in one commit, which needs room for both copies | A commit moves 256 KB at most. The simulator's disk cannot show this | a real process, by hand |
| A handheld said "unavailable here" for a record that it had just edited | A glimpse was in memory only, and any change to its record ended it | [Loans](loans.md), which replace exact glimpses | `edited-long-after-a-read`, `edited-after-a-restart-alone` (by hand) |
| The same, if it had shown it over a day or 256 records before | Its loan had ended, though there was room | A loan [ends only for want of room](loans.md#for-as-long-as-there-is-room) | `edited-long-after-it-was-shown` (by hand) |
| A sighting was listed, and its subject timed out | Only a read brought subjects | Every answer does, as loans | `subject-of-a-listed-sighting` |
| A handheld's own value was pending, in a record that it had edited blind | Another's edit took the value out, and could not be shown itself | A blind copy takes no notice of others' edits | `own-value-in-a-blind-copy` |
| A wiped handheld could never again show a blind edit | It might have shown any record | Not one that is newer than its catching up. Its hub says which those are | `blind-edit-after-a-wipe` (by hand) |
| A pocket lacked an edit for good | A hub that passed over a slice had the edit below its floor and the create above. A keeper that went on from that floor took the create for the whole record | The floor names such records, and they count as early | `edit-below-a-floor-without-its-create` |
| A subject was unavailable after a release | The hub took it that the member still had it | It always sends a late create's subject | `released-before-the-create-came` |
| An edit did not replace what had just been read | A page of large records pushed out every older loan | A loan that does not fit leaves the room to older ones | `large-list-between-read-and-edit` |
| A handheld stayed with a hub that it knew was revoked | The ruling came between the handshake and the hello, and only greeted links were ended | Any link is, once its peer is known | `revoked-during-the-greeting` |
| A handheld released a record, edited it with no hub, and could not read it | The copy went at once | It becomes a loan | `edited-after-a-release` |
| A record that had just been read was unavailable | Its loan lapsed whenever a pocket had to start from copies | Only if the hub has no copy of it | `loan-through-a-fresh-start` |
| A member whose subscription was altered showed a record with an update missing | It took refreshes that were meant for another pocket | The hub echoes the subscription's fingerprint | `hostile_peers` |
| Damage took the only copy of one write, and the intact writes after it were never shown anywhere | Each must follow the one before, and the device cannot know that the lost one is not on some carrier | [Parity](only-copies.md) rebuilds the lost write. For damage beyond that, `floodline stranded` lists the later ones and writes them again | Found by `tools/audit`; `only-copy-damaged` (by hand) |
| A flipped bit made a writer forget its stages. A lost block stranded writes, and left a full, lone handheld with nothing to show | Any damage made a device start again from its irreplaceable rows, and a write's parity was in the same block | The store [puts the pages back](mending-in-place.md) as they were | `store/tests/store.rs`, `node/src/recovery.rs` |
| After heavier damage, a writer denied its lasting writes | It took any write of its pen's that had left the outbox for settled, and a repair must start a new pen | It lists the settled ones, in rows that a repair keeps | `stages-after-a-repair` (by hand) |

## Too few copies

| symptom | cause | fix | story |
| --- | --- | --- | --- |
| With fewer than 3 shelters and vehicles, a write stayed on 2 disks | Handhelds took no foreign parcels, and their receipts never left the camp | After 8 hours they take a parcel that is short, and publish a receipt for such parcels only | `few-shelters` |
| A wiped truck's copy was not made again | Only a shelter's loss reopened the question | With few shelters, any holder's does | `wiped-truck-was-the-third` |
| A parcel rested 36 hours at each shelter | One patience for every carrier | 8 hours, for a carrier that can reach a new site | `parcel-rests-at-a-shelter` |
| A newcomer's write reached the hub only | It arrived as a hub itself, so its parcel did not count as the camp's | What comes on foot for custody does | `written-on-the-way-in` |
| A parked drone was not given the third copy | Only keepers were counted on | A camp that is short turns to any vehicle | `parked-drone-makes-three` |
| A keeper that stalled was never replaced | Nothing watched it | The hub musters its keepers, and verifies their receipts | `hostile_peers` |
| A cut-off camp was full after 2,240 writes of 60 KB | Each new hub and keeper took the whole backlog, and had it placed again | Every guest gives receipts, and the hub leaves alone what three have. Now 7,009 writes | `cut-off-camp-fills-64mb` |
| Members were shown what was on one disk | A keeper with no room for bodies stopped following | It follows *lean*: slices only | hostile worlds |
| A write stayed on 2 disks after its laptop lost power | The new hub took the laptop's receipt for enough | A write that is not yet custodied is handed in again | `laptop-goes-before-the-parcel` |
| A keeper that had made room was not offered what it had refused | Offers were repeated only at a tidying | It asks for them | hostile worlds |
| A damaged parcel was pledged for days | Nobody read it | Some of the disk is read through at each tidying | `damage-that-nobody-reads` |
| A write stayed on one disk in a camp whose hub was revoked | Its writer knew, and shunned the hub. The others could hear of it only from a vehicle | They fetch the ruling from any hub whose beacon shuns theirs | `hub-revoked-by-its-neighbour`, `visitor-knows-the-hub-is-revoked` |
| A waiting write stayed on 2 disks | It was passed on only when a link opened | Whenever a peer comes to be one that should hold it | `waiting-write-and-a-new-keeper` |
| A parcel stayed on 1 or 2 disks, in a camp with room | A keeper or a hub that was not yet full had no room for it, and told nobody | Refusing the camp's own parcel is being full | `keeper-refuses-a-parcel`, `parcel-dropped-on-arrival` |
| A keeper with room took nothing for half an hour | Its outbox had emptied, and only a tidying looked | It looks then | `full-until-the-next-tidying` |
| A shelter was the only third disk, and could be sent no entries | It lacked what its handheld hub had let go of | It is given the writes as waiting ones | `shelter-below-its-hubs-floor` |
| A keeper that had room again was not given a parcel | It had declined it while it was not following | Following again starts the offers afresh | `declined-while-not-following` |
| A write waited minutes behind another camp's news, or at a hub too full to pass it on | Keepers take the log in order | It is [passed round whole](three-disks-in-two-minutes.md) | `keepers-busy-with-news`, `hub-too-full-to-pass-it-on` |
| A write stayed on 2 disks for good | Its keepers had skipped its place, so they could not take its parcel | The same, to a keeper that has stalled if there is no other | `keepers-that-cannot-follow` |
| A newcomer's writes stayed on 1 or 2 disks until it stepped down | Only a vehicle could make up a hub's copies | So can another hub | `two-hubs-one-copy-short` |
| A camp of small handhelds changed hubs again and again | A new hub was offered more than it could hold, and said that it was full while half empty | It puts off the rest until it has taken what fits | `full-before-taking-anything` |
| A repaired handheld called itself full while half empty | Its own writes came back as updates, whose room in the pocket is only estimated, and generously | An emptied pocket asks for copies | `pocket-rebuilt-after-damage` |

## Stalls

| symptom | cause | fix | story |
| --- | --- | --- | --- |
| A revoked hub's camp never synced again | Vehicles refused the only device that could have told it | A vehicle's beacon names the hub that it shuns, and members fetch the ruling | `revoked-hub` |
| A writer that moved was never told of custody | Its waiting write was dropped in silence when the old hub's entry turned up | It is told that place | `placed-as-the-writer-left` |
| A write on 3 disks stayed *saved* | It had been placed three times, and its third holder had it at a place that its writer was never told | The hub also looks at the places that its log has as repeats | hostile world 661 |
| An entry was never sealed | Loose entries were listed by update, and one update can have two places | By place | `loose-twice` |
| A full handheld's own write never left | Only its own full log could place it | It is handed to whoever passes | `full-and-alone` |
| The same, once the hub that had placed it was lost | Only writes that never had a place were handed over | So is one that must be placed again | hostile worlds |
| A full camp never drained | The fix above: 19 members each put 512 KB of such writes ahead of everything, in every pass | They go last | `full-camp-drains` |
| A full device never offered its parcels | Its peer said *drained* only at its next poll, and a device that takes nothing prompts none | It is said when the last of the backlog is sent | hostile worlds |
| In a small, full fleet a write on 3 disks stayed *saved* | The writer's own copy never counted, nor a log's copy of an update with no body | The writer counts itself if the write's past would outlive the other two. A device that refuses a parcel pledges the bodiless updates in it | hostile worlds |
| A small device stopped following for good | It asked four times a slice's size, and a slice could be 4 MB | The index yields instead, and slices are split at 64 KB | `bulky-slices` |
| A lone device's writes waited for ever after a repair | Each needed the place of the one before, which only the damaged log had | A write needs the log's *basis*, which leaves out its own device's entries | `lone-shelter-damaged` |
| One false vector left a shelter catching up for good, and a mere restart could refuse clients | Hearsay was taken for proof | Only its own signed receipt proves an old disk. Hearsay delays an answer by 3 seconds at most | `hostile_peers` |
| A shelter stayed behind a handheld hub that had dropped what it lacked | The fix above took away its reason to meet vehicles | Under such a hub it always does | hostile worlds |
| An overloaded camp's passes were full, and brought its hub nothing | Every member with business of its own linked to the vehicle, and each was sent all the notices | The hub goes first, and then three members at a time | `members-crowd-out-their-hub` |
| A camp with no laptop filled with other camps' slices, and could pledge nothing | A slice was kept until its bodies were safe | It may go once three shelters are known to have it | `summaries-outrun-bodies` |
| A record stayed partial at the one laptop of a camp that had its create | Edits' bodies spread only once they were lasting, and a shelter was gone | They go to a camp's other laptop at once | `edit-stops-at-the-first-laptop` |
| An offer of bodies overtook their summaries, and was declined | Offers are control messages, and slices are bulk | Offers wait for the summaries | `valley-1000 --faults` |

Found by reading, with no test of their own: a fetch was forgotten when the hub changed; a writer with the only copy left was asked for it
only on a new link; a refresh could outgrow a message; a chain of timers could hold up a poll.

## Full handhelds that did not converge

All were found by hostile worlds, or by `check` on `valley-1000 --faults`.

| symptom | cause | fix |
| --- | --- | --- |
| A write was on two disks after 2 minutes | An offer of its parcel overtook its slice, was declined, and was not made again for half an hour | Offers wait for the summaries |
| A lone, full handheld showed an old version for good | It had no room for the slices that would have refreshed its pocket | It reads such a slice without keeping it |
| Found by reading, after that fix: such a handheld's copy could count towards custody, though the write's past was on two disks | Its log's vector claimed what it had not kept | It pledges nothing beyond its first hole until the hole is safe elsewhere (`hollow.rs`) |
| A stale pocket, with a blind edit left partial | It had no room for the shelter's report either | A report on its own inquiry may use the room kept for its own writes |
| A full member never took another refresh | The updates did not fit, though the record that they add up to did | It asks for copies, and counts only their growth |
| A pocket stayed below its hub's floor, or a blind edit stayed partial | Copies had to pass through an index with no room for them | [A vehicle refreshes it](loans.md#a-pocket-that-its-hub-cannot-serve): `pocket-below-the-floor`, `blind-edit-and-no-room-to-inquire` |
| A pocket waited for places that went with its hub's disk | They held only its own writes, which had been placed again | A hub goes on from the part that it has: `pocket-ahead-by-its-own-writes` |
| In the audit, a 3 MB handheld had 56 stale copies though it had room again | After a refresh that did not fit, it waited 10 minutes | It asks as soon as that refresh would fit |
| Losing one handheld froze another's pocket for a week | With every keeper full, the hub showed members what it alone had | A handheld hub waits for one other disk, if only a vehicle's |

The false mark was missed at first because `check` judged survival only by the losses that really happened, while demanding a mark whenever three devices held a write. It now also fails
a mark whose past is on two disks, and does not demand one there ([reviewed](checker-reviews.md)). That left one world, seed 1090, in which a mark was due and not given. Three fixes were tried for it and dropped: putting off a
dependency until something is shown, a smaller reserve for small slices, and always giving up the whole index, which broke seeds 49 and 1349 instead. What stayed gives up the index only when that lets a summary in. So those 2,000 worlds are
not independent evidence any more: the count from 100,000 is.

One fault test on real processes then failed once, with "the data folder is in use". A folder's lock was released only by closing it, and a child process that another thread was starting
still shared the file. The store now unlocks it outright.

## The second hundred thousand

From the 264 worlds in 100,000 that failed at `aff8ddc`, and from the sweeps after. The commonest cause has [a page of its own](naming-the-past.md).

| symptom | cause | fix | story |
| --- | --- | --- | --- |
| **A shelter let go of its outbox's copy while its parcel was damaged** | It counted its own receipt, and had not read the row. We had guessed at a mark that outlived the repair, and then at a stale notice | It reads that copy in the commit that lets the other go | `damaged-parcel-and-the-outbox` |
| **A write was marked with its past on two disks** | A keeper skipped to its hub's floor, which hid slices that the hub had read and not kept. Such devices also counted as witnesses | A floor is passed on with its holes, and only to keepers | hostile world 75733 |
| **A drone pledged bodies whose summaries it had dropped** | The two are let go apart | A receipt leaves those out | hostile world 77508 |
| **A revocation was forgotten** | A shelter's rulings were one notice, and after a rollback its next ruling replaced it | A notice for each | `forgotten-revocation` |
| **A retry was applied twice** | A repair kept the keys and restarted the count that says which to drop | The count is kept with them | `retry-after-a-repair` |
| A body never left a keeper | Its entry reached the wiped hub as a slice, so the hub never said to seal it | The hub tells keepers all that it has sealed | `keeper-never-told-to-seal` |
| The same, for a body from another camp | A keeper offered its hub only the camp's own | And any that no shelter has | `only-a-keeper-has-the-body` |
| A lost copy was not made again | It was on the camp's second laptop, which meets no vehicle | It goes to the hub | `second-laptop-has-the-copy` |
| With few shelters, a handheld with room got no third copy | Its hub had none, or it had skipped the summary | It deals with vehicles itself, and fetches slices again | `keeper-has-room-and-hub-has-none`, `third-copy-below-the-floor` |
| Nobody could take a camp's stream, ever again | Its hub had read past a drone's slice, and the drone was lost | After 12 hours and 4 trucks that all lack it, the hub starts its log again (`foundering.rs`) | `floor-gives-way`, `keepers-hold-a-blocked-stream` |
| A full handheld's writes were placed on a truck, and went with it | Only writes with no place were handed over | So is any that a peer cannot be brought up to | `placed-on-a-truck-that-is-wiped` |
| That fix passed one write from truck to truck | Each lacked the other's place | Not within 12 hours, if someone pledges it | `handed-from-carrier-to-carrier` |
| A full handheld never heard that it could let go | It had no room for the receipts | They are kept in memory | hostile world 27535 |
| A write stayed *saved* on three disks | A holder was revoked while its receipt was on the way, and the hub took the writer for told | At a ruling, writers say how far they have got | `receipt-revoked-on-its-way` |
| Own writes were refused short of their share of the disk | They are stored twice at first, and summaries had taken the room | Summaries leave it until it is used | `summaries-take-the-own-room` |
| A repaired handheld stayed "catching up" | Parcels took the room that its pocket needed. Keeping that room then kept its own strays out | It is kept, and strays need none | `salvaged-writes-need-room`, `strays-on-a-full-disk` |

One mistake of our own is worth keeping. To fetch a slice again, a device first just claimed a lower vector. Its hub then took it to lack those places for good, and held back every
message that rested on them. What a device has and what it wants are now two fields.

## The last few in a hundred thousand

Nearly all of these worlds have small disks and few shelters, so we also swept worlds that were all given small disks.

| symptom | cause | fix | story |
| --- | --- | --- | --- |
| **A shelter's write was marked with its past on two disks** | A frontier leaves out the writer's own latest writes. That is safe if the writer's disk is the third, but not if it is one of the other two. Found by reading, and no world had met it | Then the write before must be anchored too | `own-earlier-writes-on-two-disks` (by hand) |
| A revoked device's write, which two keepers had accepted, reached no shelter | A waiting write was dropped on the way if its writer was revoked | It is passed on like any other | `waiting-write-of-a-revoked-writer` (by hand) |
| A shelter stayed "catching up", or its writes waited, for a place whose update lived on elsewhere | After a power cut it took its whole log as shown, and named that by places | It names the newest part by ids | `token-names-a-lost-place`, `shelter-with-no-sights-row` |
| A write on three disks stayed *saved* | Its third holder had a hole. Only firmer holders could mend one, and only all holes at once | Any three disks do, and what depends on no hole is sound | `hole-on-three-other-disks` |
| The same | It had no body, and its third holder no room for an empty parcel | An anchor pledges such a write by its summary | `no-room-for-an-empty-parcel` |
| The same | It depended on a shelter's write, which its third holder had after a hole | Shelters say which of their own writes are custodied | `depends-on-a-shelters-marked-write` |
| The same | It came after a write whose body was on two disks, and whose summary the third holder had after a hole | An anchor lists those summaries, and the writer counts such a write as a safe past | `after-a-write-on-two-disks` |
| A repaired shelter had the only copy of a write, and never showed it | The slice was behind a lost place, and a slice does not say what each write depends on | A loose entry does, and is handed in again if the gap stays | `loose-write-behind-a-lost-place` |
| A write on three disks stayed *saved* | An edit was taken to depend on all of its device's copy, and a part that it never showed was on two disks | It depends on the create and on what it replaces | `edit-of-a-copy-never-shown` |
| The same, with no loss at all | Its third copy was one that a full handheld had been given to keep waiting. Nothing pledged those, and they stayed when their parcels came | An anchor lists them once they have a place, and a parcel takes their place | `third-copy-is-a-waiting-write` |
| The same, after a repair | Its third copy was a stray, on a handheld with no room to refill the gap before it | An anchor lists strays too | `third-copy-is-a-stray` |
| A body stayed on one handheld for good | It had been passed round to be kept waiting. Once placed, such a write was never handed in again, though its hub lost it | Its holder awaits it as a writer does, and the hub asks for it if nobody has it | `last-copy-is-a-waiting-write` |
| A wiped truck's copy was not made again | A drone that had let go was destroyed before it could say so, and its receipt made three | With few shelters, trucks take spare copies until a drone could let go | `drone-lets-go-and-is-lost` |
| A half empty drone took no third copies | One parcel was a quarter of its disk, and it asked again only for the first slice of a run | It keeps part of such a parcel, and asks from the first slice that it lacks | `parcel-too-large-for-a-drone` |
| A drone with room took no third copy | It had skipped the slice, and only keepers fetched those again | Vehicles do too | `wiped-drone-skips-a-third-copy` |
| Nor did a half empty handheld | It let go of spare slices only when it was full | It lets go of as many as the load needs | `spare-slices-keep-a-parcel-out` |

## Writes that reached no shelter

From worlds with only tiny disks and many losses. The commonest cause has [a page of its own](blocked-slices.md).

| symptom | cause | fix | story |
| --- | --- | --- | --- |
| Marked writes stayed on a camp's keepers for good | Their slices came after a place that was lost everywhere, and their writer had lost its disk | The camp keeps each write's signature and past, and hands it over whole | `keepers-stand-on-a-lost-floor`, `blocked-slice-of-a-newcomer` |
| The same, on a repaired disk | Only what had been loose could be handed in again | So can what was sealed, once the gap has stayed for 12 hours | `sealed-strays-behind-a-lost-place` (by hand) |
| The same, for a shelter's writes | A shelter that had never run took the log that it started with as shown | It tells no row from a void one | `blocked-slices-on-full-keepers`, `blocked-slices-and-a-shelter-gone-unreported` |
| A body stayed on one member for good | It was a waiting write, its writer was revoked, and its hub was too full to place it | After 12 hours the member takes it to a vehicle | `waiting-write-under-a-full-hub` |
| A full handheld's writes stayed in its outbox, after one loss | A drone had placed them and was destroyed. For a full hub, any holder would do, for ever | Not once contacts have come for 12 hours with no word of a shelter | `placed-on-a-drone-that-is-lost` |

## Pockets that stood still

From the 14 worlds in 100,000 that broke `Identical` at `43e5b8c`. The commonest cause has [a page of its own](rescuing-pockets.md).

| symptom | cause | fix | story |
| --- | --- | --- | --- |
| A lone handheld's pocket never moved again | It had places that were lost. Only a hub could start it afresh, from copies that its own had no room for | A vehicle can | `lone-pocket-with-places-that-are-gone` |
| The same beside a laptop, which had every update in it | It was pinned to a lost place | It is pinned to the updates, by id | `pinned-to-a-place-that-is-gone` |
| One lost update, once shown, froze every record in a pocket for a week | A pocket could move only to a log that had all that its device had shown | It keeps that update, and takes the log's by id | `shown-an-update-that-is-gone`, `shown-an-update-that-is-cut-off`, `amount-from-a-lost-place-counts-once` (by hand) |
| A full hub that had lost its disk took no more slices | It would read past any stream but those of its own device | Those too | `full-hub-and-its-earlier-stream` |
| A handheld had no room for its own writes in its pocket | It knew that it was short, but left that room out when it worked out how much of its index to give up | It counts it | `index-takes-the-promised-room` |
| A full drone showed an old version | It indexed every record to which an edit had come before the create | Only its own crew's | hostile world 1043341 |
| A sighting was shown, and its subject was unavailable | It had been edited before its create came, and the hub had no copy of the subject to send with that | The pocket's copy stays as it was until one comes | `create-comes-without-its-subject` |

## Places that are lost for good

A write names what it depends on by places in streams. If a hub and both keepers drown before a vehicle comes, the survivors' writes and
pockets name places that no log has, and every later write waits behind them.

- **Name updates, not places.** Exact, if every writer survives. But it costs up to 200 entries in each refresh and each write, and the drowned
  devices' own writes still leave holes. Rejected, and [later built after all](naming-the-past.md), as a first resort.
- **Give up after a time.** A long partition looks the same, so it would break the promise of order with no loss at all. Rejected.
- **Witnesses (chosen).** A refresh says which devices had its log on disk. A hub gives up on a place once every witness is declared lost or is back without
  it, no receipt speaks of it, and 24 hours and 4 drained contacts have passed; 7 days, if there were fewer than three witnesses. The story is
  `hub-and-keepers-drown`, written by hand.

This trades one thing. If a vehicle took those places before the flood and is not heard of for all that time, a write can be shown before
an update that it depended on.

## Searches that rode out and never came back

`floodline-lab recall` left 9 of 129 such searches unanswered after 8 days. The first guess was namesakes, but only 0.4% of the scenario's people have more than 20 later ones.

| symptom | cause | fix | story |
| --- | --- | --- | --- |
| A hub had the record, and could never find it again | Names are forgotten oldest first, but a camp's own records and busy ones are kept. A report's copy of a record that was still here was ignored, name and all | Its name is taken in again | `name-forgotten-before-its-record` |
| The first of many namesakes never came | A report had the best 20 matches, and the newest win a tie | It has up to 250 exact namesakes | `oldest-of-many-namesakes` |

## Last copies that stayed where they were

Found in worlds drawn with only small disks and many losses, where failures are far commoner.

| symptom | cause | fix | story |
| --- | --- | --- | --- |
| A repaired handheld was catching up for good | A record's updates are reckoned larger than its copy, and only copies fitted. The wish for them was spent on the moment between two hubs in which a device serves itself | It lasts until a hub has made the refresh good, and is tried every 10 minutes | `repaired-pocket-fits-only-as-copies` |
| The same, under a handheld hub | Vehicles were never asked for copies | They are then | `rescued-pocket-fits-only-as-copies` |
| The last copy of a body stayed a stray | Its device was no keeper, so its log never caught up with it | A device with strays follows its hub, and takes back a stray that it has skipped | `last-copy-is-a-members-stray` |
| The same, on a full keeper | Summaries' least share was not honoured, and a device that had paused waited until it was no longer full | It resumes once the slice that it refused would fit | `full-keeper-lacks-one-slice` |
| A full writer had the last copy, and kept it | It counted on two drowned laptops that nobody had declared lost | A write with further to go, and no holder but shelters elsewhere, is handed in again | `both-laptops-drown-unreported` |
| The same | It counted on a truck that had lost its disk, and a vehicle's receipt shrinking is no setback | A full hub looks again at each tidying | `only-carrier-rolled-back` |
| A wiped laptop's last entry stayed on one keeper | The hub got that entry's past from a truck, and hubs told their keepers nothing, so the keeper thought that it could not be taken | A hub says what it has while a keeper has more | `hub-refilled-behind-its-keepers-back` |
| Writes that a hub placed after a hole were strays for good | The hole's only holder was revoked and the writer drowned, and sealing had thrown away what lets a write be handed in again | A device with holes keeps that, until they are filled | `sealed-after-a-hole-for-good` |
| The last copy of a write waited on a drone for good | The drone had no room for what the write needed, and vehicles passed on no waiting writes | One that has refused a peer's log gives them to that peer | `waiting-on-a-full-drone` |
| An own write was refused too soon | Our first fix for `full-keeper-lacks-one-slice` let summaries' least share come out of the room for own writes | It does so only as far as the pocket has used that room | `summaries-leave-room-for-own-writes` |
| Writes had two holders, and a third device was half empty | Of a parcel too large for it, it would keep only a part that began at the start | It goes on from what it has | `second-part-of-a-parcel` |
| **A false mark** | A keeper pledged a body whose slice was damaged. Checking a parcel reads the slice, but not if that is still open in memory or, as here, simulated devices share the check | The slice's row is always read | `parcel-for-a-damaged-slice` |

## Found by the last sweeps, and by `recall`

| what went wrong | why | the fix | story |
| --- | --- | --- | --- |
| Two worlds in 14,000 never ended, and a real camp's radio would have run flat out | A handheld put off a large parcel until some small ones had come. To make room for it, it let go of those, so it wanted them again and put off the large one again | What was put off is taken or refused at its second offer | `put-off-without-end` |
| A search that rode out came back, and the family saw only a name | Records are trimmed oldest first, by the hour. One pass brings more than fit, so the answer went with the rest of that hour's | Its summary outlasts three days of news | `sent-for-and-crowded-out` |
| The text of a record that had been sent for was pending again | Once the ask was down, it was a spare copy like any other | What a device sent for itself stays three days too, in up to a thirty-second of its disk | `fetched-text-crowded-out` (by hand) |
| A write was custodied, and its writer was never told | It was also among the writer's waiting writes, which a hub looks after with no stage to report. That entry replaced the true one | A device's own writes are awaited once | `own-write-awaited-twice` |
| The last write of a burst was late to its third disk | The hub spent its musters passing round earlier ones, which vehicles had taken already | It counts those copies | `passed-round-though-a-drone-has-it` |
| **A handheld hub showed a record without an edit that its log had had, for good** | It found that its log could bring a shelter's report up to date, and then made room for the report by letting go of that part of the log | It makes room first | `report-outrun-by-the-floor` |
| A burst on a slow radio was late to its third disk | Its writer was a keeper, and was sent back every body | It takes the body from its outbox | `keeper-sent-its-own-writes` |
| The same | Each write crossed the radio five times, to three keepers and a parked drone, while later ones waited to cross it once | While writes come in late, [spare copies wait](three-disks-in-two-minutes.md#a-congested-radio) | `spare-copies-crowd-a-slow-radio` |
| The same | A body that was sealed before the keepers had it was neither offered nor sent while any later entry was due | It goes ahead of loose entries | `sealed-body-behind-later-writes` |
| The same | The hub was the writer, so no write came to it late, and it fed three keepers at once | [Two crossings, and no more](three-disks-in-two-minutes.md#two-crossings-and-no-more) | `hub-crowds-its-own-radio` |
| Small writes stayed on their writer alone | Its first 32 were unanswered while the keepers took news, so the hub never heard of the rest | A writer mentions the fresh writes that it cannot hand in yet | `fresh-writes-behind-unanswered-ones` |
| A write stayed on two disks beside a parked drone | The drone had its summary and no room for its whole parcel, and only a vehicle without the summary was passed a write | Any that has stayed is | `drone-has-room-for-the-write-alone` |
| A body stayed on two handhelds for good | They had been passed a write that an earlier hub placed, and its writer was wiped. Their hub never asked for it | The hub awaits it for them | `stand-ins-outlive-the-writer` |
| After one burst, a busy camp showed and marked nothing new | Keepers were sent again each body that they had been passed, so the log never caught up | They use the copy that they have | `busy-camp-catches-up-after-a-burst` |
| At 900,000 updates a day, a small write stayed on two disks beside twenty idle handhelds | After a change of hubs, a member handed in over a thousand old writes. The hub took each for fresh, and stopped watching those that were | A write comes with its age, if it is fresh | `old-writes-crowd-out-a-fresh-one` (by hand) |
| Under overload, a camp with no laptop found nothing for days, and its writes waited | Vehicles [put its pockets ahead of their hub](overload.md#a-rescue-that-cut-a-camp-off-from-its-hub) | The hub comes first | `rescued-ahead-of-its-hub` |
| A write stayed on two disks beside a half empty drone | The drone declined it for the sake of parcels that were on their way, which turned out to be repeats. Only keepers asked again | A vehicle asks again too, for what needs custody | `declined-for-repeats` |
| Small writes were on two disks for over 2 minutes, on real processes, beside an idle handheld | The hub waited for as long as the keepers got further with any earlier write, and under steady writing they always did | A write of under 8 KB waits only 30 seconds | The audit's `backlog` |
| A lost shelter's copies were not made again, on real processes | A truck had made them lasting and let go, and the first shelter heard of the loss before it heard that. So it saw no fall, and waited its 8 hours. With that wait cut to 20 seconds, the kept disks healed | Word of a lost shelter ends the wait | `lasting-unheard-then-lost` |
| The same, if that shelter restarted before the next vehicle | The word was kept in memory | Setbacks are counted on disk, and a parcel that has not moved since the last one does not wait. That is one rule where there were two | `restart-after-word-of-a-loss` |

Two first guesses were wrong. We put the searches that never came back down to namesakes and forgotten names, and mended those; `recall` then lost 14 of 128, where it had lost 9 of 129. With the trim mended, it lost none.
And passing light writes round sooner did not mend the burst on a slow radio, where a heavy write was then late instead. Reckoning a write's age from its timestamp was not built, since clocks decide nothing here.

## Found in the aftermath

| what went wrong | the cause | the story or test |
| --- | --- | --- |
| A week after one loss, a handheld showed an older version, and the newer one was gone | A hub that gave up on a place started every pocket afresh. [Now a person must ask](carrying-on.md) | `pocket-goes-back-after-a-week` |
| The same, after that fix | The handheld's last write, placed without its past, was taken to imply that past | Seed 5000436, with tiny disks |
| The same, when that write was lasting and had left the outbox | What it depended on was forgotten as soon as any hub had the whole pocket. That hub could still be lost | `lasting-write-outlives-its-past` (by hand) |
| After two losses, a write was whole on a laptop or a truck and never shown | Damage had taken a slice before it, and the only device that [knew its past](blocked-slices.md#which-losses-can-block-a-slice) was the other one lost | `trucks-write-behind-a-damaged-slice`, `lone-laptop-drowns-and-its-truck-is-damaged`, `small-camp-drowns-and-its-truck-is-damaged` |
| A report was never found, though its summary survived. What depended on it waited 7 days | The summary was behind a lost place, and [only whole writes could be placed again](blocked-slices.md#a-summary-whose-body-is-gone) | `only-a-summary-behind-a-damaged-slice`, `depends-on-a-blocked-summary` |
| Lasting writes were left on one damaged truck | The truck had their bodies and no pasts, and the keepers had their pasts and no bodies | `summaries-and-bodies-blocked-apart` |
| **A device whose store had been cut short never started again** (the audit's `wreckage`, seed 6773) | The repair looks for a way back into a broken tree. It took one that led only to rows whose values were gone, made no progress, and looked again from there | `the_repair_of_a_store_that_was_cut_short_under_its_log_comes_to_an_end` |
| After two losses, a writer had the last copy of custodied writes, and kept it | It counted on a drowned laptop and a damaged truck. Only a full hub looked again at each tidying, and it was no longer full | `no-longer-full-and-the-carrier-damaged` |
| A lasting write was called custodied for good | Its writer's new hub proved it with a shelter's receipt, a moment before the writer told it that this shelter was lost. The hub thought its work done | `hub-hears-of-a-loss-from-the-writer` |
| A shelter that was catching up refused `lost` and `revoke` | They were held back with reads and writes, though a ruling shows nothing and depends on nothing | `crates/lab/tests/lab/rulings.rs` |
| With one shelter, a write stayed on two disks after one loss | A handheld had pledged the third copy, and was wiped. It came back with no log to a camp with keepers enough, so it had no exchange, and nobody reminded it of its receipt. Now its hub opens one at the next tidying | `wiped-third-holder-is-no-keeper` |
| A writer had the last copy of a custodied write, and kept it for good. Its later writes waited behind it | Its three holders were lost, two with nobody knowing, and it had walked to another camp. The hub there counted their receipts. Now it asks for the write once vehicles have brought all their news for 12 hours, and not its summary | `custodied-by-three-that-are-gone` |
| A lone laptop's writes were left on the handhelds of another camp, behind a lost place (seed 90082943) | Their pasts had gone only as far as the first truck, which was damaged. Now it [hands them on to the camps that it reaches](blocked-slices.md#which-losses-can-block-a-slice) | `blocked-in-the-next-camp` |
| A handheld's blind edit stayed partial for good, after one loss that did not touch its record (seed 93052823) | It had subscribed from a little behind, and so [was not told which edits the lost places held](rescuing-pockets.md) | `subscribed-from-behind` |
| A handheld that met nobody and was restarted daily never came to the end of a day | Its running time was saved only at a meeting. Now it is saved every 15 minutes in which it wakes | `a-day-with-a-restart-in-it` |
| A handheld showed a sighting, and then called the person that it is about "unavailable here" (seed 96010440) | Its writer had shown that person only on a disk that it then lost, and so wrote that it had not. Now it asks what a lost disk may have shown too | `subject-shown-on-a-lost-disk` |
| With no fault, a handheld showed one of a laptop's edits, and then its own new record without the edit before it (seed 97067917) | The laptop had edited that record within one round trip of its making, before it had been asked to watch it. Now an edit that comes before its create is fed to the creator anyway | `edited-before-it-is-watched` |
| A repaired handheld showed its own edit alone, having shown the whole record (seed 97092350) | Its log gave back the create without the subject, so the copy was held as it was before the create. That is safe only if no lost disk has shown more | `early-copy-after-a-repair` |
| A burst stayed on two disks beside a parked drone that had made room (seed 90090623) | It had refused each write while it was full, and only a member's refusal was forgotten when it had room again. Now a vehicle's is, when it asks for offers afresh | `parked-drone-makes-room` |
| At 900,000 updates a day, a handheld showed a record, and half an hour later called it "unavailable here" | We blamed a change of hubs, but a trace showed that the loan was never ended. Its day was counted from the hub's last answer, and showing it from the loan did not renew it | `shown-again-late-in-its-term` |

## What is still so

- A wiped handheld's receipt is counted until it joins a hub that has that receipt.
- A stray slice is taken back by copying it, so on a disk with less room than that slice it stays a stray.
- Survivors of such a flood wait until somebody declares the witnesses lost.
- With fewer than three shelters and vehicles, a handheld may never drop a summary. Once the log outgrows it, its writes may stay
  *saved*: what they depend on is then on two disks only.
- If a laptop is lost while no handheld in its camp has room even for summaries, what they write next is held back until a person rules on it, if they had shown its lost news. Otherwise it is not (`mended/full-phones-write-on-after-their-laptop-is-lost.story`).
- A handheld that edits a record with no hub in range says "unavailable here" for it, and lists its edits, if it has shown the record and has had no room to keep it, or its hub could not feed it. After a lost disk it says "catching up".
- A device that has shown the updates of more than 256 writers since its last write can name its past only by places. So where no third device has room, a mark can be withheld that would have been safe.
- A handheld that has shown an update which is then lost from every log within reach shows only its own pocket, [until a person has it carry on](carrying-on.md). Meanwhile its copies may
  differ from the shelters', and a record that it edited blind stays partial if the lost places may have an edit to it. That breaks `Identical`.
  Seed 90084093 is one: a laptop and two trucks were lost, and the only log that still has the record's create is a revoked drone's. In 93023010, after five losses, a handheld shows one update more than the shelter. In 97072557 it shows one fewer, and has caught up eight days later.
- The writes of a slice behind a lost place stay where they are if three or more losses leave it only on a damaged vehicle or in other camps, or are held back if they name their past by places. [More](blocked-slices.md#what-it-does-not-mend).
  Seed 97078010 waits those 7 days, after a laptop crashed just after a write, its only keeper was destroyed, and its store was cut short. Played eight days longer, its write is marked without the lost one, which breaks `Survives`. Seed 90009641 is one too: a truck's contact was cut between three slices and their pasts, its disk was damaged, and all three devices of the camp lost theirs.
- With one laptop and full handhelds, a write can take days to find a third disk, and hours more to be marked. Seed 97044874 ends in between, and passes with a second healing. In 98016734, after a handheld is wiped, one stays *saved* through that too. We have not traced it.
- A sighting depends on its subject if its device had a copy, shown or not. So where no third device has room for the subject, its mark is withheld.
- Writes stranded behind one that even its parity cannot rebuild wait for a person. Once written again, the old ones still take room on their device and at its hub.
- A shelter that edits another camp's record does not send for the rest of it.
- Worlds drawn with only tiny disks and many losses still fail, far more often than ordinary ones. We have not traced all of those.
