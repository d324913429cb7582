# Copies in transit

## The problem

A device keeps what it has pledged until three firmer devices have it. With one or two shelters that never happens, so a
small vehicle filled for good and then carried nothing. A carrier that had let go of old slices could not serve a peer that
had fallen behind, unless it fetched them back into its log, and a full phone had no room for that. Five stories showed it,
all with disks of about 1 MB. We then wrote one with disks of 8 MB, one shelter and one drone
(`full-drone-serves-full-phones-and-one-shelter`). After 55 tours, later writes never reached the shelter.

The cause was the same in each case: to carry something, a device had to put it in its log or its hold, where it was pledged
and competed with everything else that was.

## The rule

**What a device only carries is outside its log and its hold, and no receipt speaks of it.** Since no device counts on such a
copy, dropping it changes no mark. Even so, the promise on eviction covers it. A slice or a parcel is *pinned* until three other
devices, one of them a shelter, are known to have it, and a carrier with no room to pin another refuses it.
A write with no place may be the only copy outside its phone, so it is never dropped for room or for age.

| in transit | taken when | dropped, once custodied, when |
| --- | --- | --- |
| Slices | A peer on the route is behind this device's floor, or this vehicle's log has had no room | No remembered peer lacks them |
| Parcels | The hold lacks their summaries, or has no room and the fleet has few shelters | They are lasting, or one that is worth more needs the room |
| Writes with no place | A vehicle has no room to place them | At once. Their positions are carried back to the writer |

Transit may use up to a quarter of the disk while that is idle, and gives it back in the commit that needs it. Own writes
leave it 3%. Peers that wait for slices share the room equally, so one that stays away starves nobody.

Pinned copies cannot give their room back, so they get only that 3%, and whatever is idle beyond the room that is kept for own writes.
Parcels may take half of that. Slices that some peer can take get a quarter, which leaves room for the earlier slices that a wiped peer needs first.

The same rule holds with fewer than three shelters. [One rule for every drop](one-rule-for-drops.md) tells how such a fleet still delivers.

## What was considered

| option | outcome |
| --- | --- |
| Three fixed shares that never borrow | Not built. A device under half full must take third copies, so the other two shares could come to only 43%. In [the cut-off camp](full-camps.md), own writes alone take about 60% of an 8 MB phone |
| Let a full vehicle drop pledged slices once both shelters have them | Not built. Its receipts say that it has each write's past, so two losses could strand a custodied write |
| Leave parcels out of a vehicle's notices, as before | Deleted. It needed three other pledges within 3 seconds, which a camp of two cannot give, and did nothing for slices |
| Fetch old slices back into the log, as before | Deleted. They took the room of the crew's writes and of news, and each fix moved the starvation elsewhere |
| **A separate store that borrows idle room (chosen)** | Four of the five stories passed at the first attempt |

## What went wrong on the way

- Slices in transit could not be resumed at first, so passes that were shorter than a slice carried none.
- A peer was forgotten once it had reached the floor. The floor then passed it again, which cost two tours in fourteen.
- The fifth story had never been traced, and we had guessed that old slices took the drone's room. They did not. The drone
  gave its camp's hub one of the old slices that it had fetched for a truck at every pass. A hub that is behind skips ahead
  only after 48 hours with no slice, so it never did. Such slices now go to a small device only if the carrier's log has stalled.
- In the 8 MB story, updates with no body were whole on three phones and never marked, because their parcels, which other
  updates' bodies made large, were never offered there. A phone now pledges them without an offer (`pledge_summaries`).

## What it costs

A vehicle whose log has stalled moves at most its transit room in a tour, which is about 1 MB on a disk of 8 MB. With few
shelters a vehicle now pledges until it is full, where it used to stop at 60% if others had pledged. A parcel cannot be checked
without its summaries, so a false one can end four of an honest carrier's contacts. After that it is offered last, and keeps its room.
