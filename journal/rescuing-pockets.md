# A pocket that stands still

## The problem

At `43e5b8c`, 14 of 100,000 hostile worlds ended with a device showing a copy that differed from the shelters'. We cut each one down.

| what had happened | worlds |
| --- | --- |
| The pocket had places that were lost. Its device had shown nothing that was lost, but only a hub could start it afresh, from a copy of every record, and its hub had no room for those | 5 |
| The same, and it was pinned to a lost place, though the edit that pinned it had been placed again | 1 |
| Its device had shown an update that no log in reach had, so no hub would serve it at all | 3 |
| Its hub was full, and would not read past a slice of a stream that it had made itself before it lost its disk | 3 |
| The index and the slices had the room that the device's own writes needed in the pocket | 1 |
| A full drone showed a record that it had no use for | 1 |

Nine are one thing. A pocket was exact as of some places, and could move only to a log that had those places or could replace it whole.

## Options

**Drop the copy, and say "unavailable here".** The promises allow that only for a record that the device did not write to. In 13 of the 14 it had.

**Give up on the lost places sooner.** That waits 7 days, and then takes back what was shown. A long partition looks the same. Rejected, as before.

**Show nothing that is on one disk.** A laptop whose handhelds are all full would then show them nothing until a vehicle came. It makes the case rarer, and one more loss brings it back.

**Let the pocket keep what it has, and take all that the log has besides (chosen).** Two sets that are each closed under dependency are closed
together, so the order holds, and nothing goes back. The difficulty is that an update from a lost place may have been placed again, and must not be applied twice.

## Telling a repeat

| | outcome |
| --- | --- |
| Every refresh lists the writers whose updates it covers | Thousands of entries after each pass, for each member. Rejected by that arithmetic |
| The pocket remembers the ids that it applied | It cannot know those that came inside a copy |
| Work them out from the record's live values, and check by its digest | Fails once an update at a lost place has replaced another, which is usual for a busy record |
| **A record names each writer's last edit (chosen)** | Exact. Two bytes on a record that was never edited, and about 8 for each editor, up to 32 of them. Nothing in a slice |

A writer's updates are in order, so the last ones in the pocket's records say exactly which updates to those records it has.

## What was built

A hub says at each contact which members it cannot serve. After 12 hours of that a member asks every vehicle that passes, which tries three things in turn (`member/rescue/`):

1. It has all that the pocket has, and sends the updates since.
2. It has all that the device has *shown*, and sends a copy of every record. The pocket's lost places are gone after that.
3. It sends the updates that the pocket lacks, by id. The pocket keeps its lost places, so its hub still does not answer it, and it asks again at the next pass.

## A record that was edited blind

At first the third way brought no copies, and that was the commonest cause left: 4 of the 9 worlds that we next cut down. What the device shows may depend on any update in the lost places,
so a copy that lacks one of them may be older than its past.

| | outcome |
| --- | --- |
| Send the copy anyway, after 12 hours | Rejected. It trades a stale answer for a wrong one, with no loss at all if the places are only far away |
| Say "unavailable here" | Rejected. The device wrote to the record, and has shown it as partial |
| Keep an own body until the edit that replaces it is on three disks, so that the pocket is not pinned | It would mend 2 of the 4 |
| **List the edits in those places (chosen)** | All 4. A refresh with three witnesses carries no list, so a camp with its keepers pays one byte |

The pocket keeps up to 64 such edits as its **tail** (`member/tail.rs`). A vehicle that has all before the tail sends a copy of any record whose edits in the tail it has too.

At first a hub listed edits only for a pocket that had subscribed level with its log. One that restarted a minute behind got its next places with no list, and was stuck if those were lost (seed 93052823, with one loss).
The hub now remembers its vector at two points within its last 64 edits, and lists from the later one that the pocket has reached. To list too many is harmless.

## What it does not mend

The third way needs every record in the pocket to have had 32 editors or fewer. It brings no copy of a record that has a lost edit, or if the lost places had three witnesses or
reach back beyond the tail. Such a pocket waits, as before, until its hub gives up on the places, and then [for a person](carrying-on.md).
