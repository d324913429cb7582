# Reading back an edit, with no hub

## The problem

A handheld shows a record from its hub, loses the hub, and edits the record. It must be able to read that record. But it may
not show its edit alone, which is an older version than it has shown. Nor may it show the old copy with the edit on it: whatever it
has shown since may depend on a later update to that record.

[The second audit](promises-again.md) met this in 28 of 18,866 such reads. It was also behind most of the 12 worlds in 100,000 that broke
`OwnWrites`, and a subject that had to be asked for separately was behind the 7 that broke `About`.

## Options

**Glimpses, as they were.** The last copies stayed in memory, and each refresh said which of 32 had not changed. A restart, two hours,
or any edit by somebody else ended one. Busy records are the ones that get edited, so that was the usual case.

**Keep the old copy on disk, and show it if nothing has been shown since.** Sound, but people read several records and then edit one.

**Tell every member which records have changed.** At 2 bytes an update that is 600 KB a day for each of 200 members, and it
only says that a copy is useless. Rejected by that arithmetic.

**Refuse the edit.** The edit is the one thing here that cannot be had again.

**Loans (chosen).** The pocket already keeps records exact. So the copies in every answer go into it, with their subjects, and the
hub feeds them like the rest. An edit only changes a loan's grip. This took the place of the glimpses' own protocol, and a responder out of range can now read again what she last looked at.
It costs the camp's radio nothing on `creek`, where an edit no longer fetches its record twice: 49.3 MB before, and 48.2 MB after.

## Decisions inside that

**The member ends a loan, not the hub.** If the hub did, its word could cross an edit, and the member would own a record that nobody was
feeding. The member's word can cross a new copy in the same way, so it names the answer that the loan came with, and the hub ignores it if it has sent a later one.

**Loans never hold a pocket back.** A hub that can give neither updates nor a copy lets one lapse, and they all go before a refresh is refused.

**They do not go for a write.** We tried that first. A small disk that had once refused a write then could not read back its next edit (seed 42393).

**What was just shown stays for 30 seconds whatever its size.** With only the last two kept, a burst of reads of large records
pushed out a subject before it was opened (seed 47431).

## For as long as there is room

A loan first lasted a day, and there were 256. The second audit's `wanderer` reads 400 records and edits the first, and failed every time.

**Keep only the stamp of each version shown, and answer partial with every other field pending.** Rejected unbuilt. It is small, but it is wrong: whatever the device has shown since may depend on
a later edit to that record, and the version would lack it. No scheme avoids that. To name a version that is new enough, a device must be told of each edit to each record that it may yet edit. So it must be fed,
and what is fed has a bound. The only question is where.

**Name older loans to the hub by short fingerprints.** Rejected unbuilt. It would take about 3 bytes a loan in a subscription instead of 8, but it is a second kind of loan, and a false match on a create would bring its subject for good.

**Let room set the bound (chosen).** A loan has no term now. There may be 8,192, in a sixteenth of the disk, each with its own row so that a read writes only what it changed. One that is over a day old is
still not shown by itself, since a pocket that is stuck would then go on showing others' stale records. A write brings it back. Every record of a long page is lent, where it was the first 128.

The cost falls on the hub, which has each loan in memory, and on the radio when the hub changes and they are all named again. So beyond 131,072 loans in a camp, or 32,768 under a handheld, the hub tells whoever adds more
to keep an even share. Only the latest 256 are sent as copies when updates will not do, or go with a plea to a vehicle, and a full device keeps no more. `crates/lab/tests/lab/loans.rs` reaches both bounds.

`wanderer` 6414 and `hasty` 9861, which had failed, now hold. On `creek --faults` the camps' radios move 44.2 MB where they moved 43.9, and contacts the same as before. Its people read little, so that says nothing of a camp of heavy readers.

A lost phone now gives away more: [see the threat model](../docs/threat-model.md).

## Where no copy can be shown

If the loan has ended, the answer is still "unavailable here". It carries the device's own edits, with no version.

A device that has lost its disk cannot know what it showed. Its hub says which records it had heard of by the time that the device caught up, since no later one can have been shown. A filter of shown
records in the token would be exact, but no longer small, and would not bring back the copies. So for any other record that it edits with no copy, it cannot both show the edit and be sure of not going back.

We first said "unavailable here" for that too, because it tells the responder more. But the promises have just one answer for a device that may be behind its client, and it is "catching up". So it says that, for that record alone, and still takes edits to it.
This shows her nothing more than before: it tells a program that asking again will help, and it no longer lists her edits meanwhile. We had feared that she would drop her session, but by then the new disk has taken in the token's past.
After a day no copy may be coming, and it goes back to the first answer.

## A pocket that its hub cannot serve

Of the 61 worlds in 100,000 that broke `Identical`, the commonest had a pocket below the floor of a handheld hub, often its own.
The way up was a copy of every record, from a shelter, through the hub's index. A small hub has no room for that, and its floor can pass the shelter's report while that travels.

A vehicle has the log. So the hub now tells such a member when a contact begins, and the member asks the vehicle for one refresh. For a record that was
edited blind, the vehicle makes a copy by replaying its last 24 MB of slices. That costs a pass far more than an inquiry does, so only
a pocket below the floor asks at once, and any other after 12 hours. It replaced a keeper's refreshing itself from its own log, which helped only keepers.

## What the audit says now

With loans, over seeds 1 to 5, a device read back its own edit in all of 29,437 cases, and showed a sighting's subject just after a fault in all of 6,213.
The audit can still complain. Four runs on the way here had 11 complaints. In the 10 that it printed, the handheld had lost its disk. Eight of those are mended:
the record was newer than the loss, or the old sessions had been given up. In two, a record from before the loss was edited with no copy and no answer from a hub, and that is now "catching up".

## Counting a day

A loan's day, and the day of "catching up" after a lost disk, are counted on a device's running time. We had taken that to outlive a restart. It was saved only at a meeting, so a handheld that met nobody never got to the end of a day.

| | outcome |
| --- | --- |
| Count on the wall clock | Not built. Clocks may be years off, and one that is set on would end the day at once |
| Wake to save the running time | Not built. An idle handheld would sync its disk for nothing else |
| **Save it every 15 minutes, if awake anyway (chosen)** | Time switched off does not count. [The second checker](promises-again.md) saw the day last 24 hours with a kill every 2 hours, 40 with one every 25 minutes, and over 48 with one every 10 |
