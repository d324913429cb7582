# Slices behind a lost place

## The problem

A log takes a slice only after every place before it. A small device lets go of old slices once three firm devices have them, and a repair can lose one. If that place then goes from
every disk, all that its camp sealed afterwards is *blocked*: it is on the keepers, and may have been marked, and nobody can take it. Most of those writes do not depend on the lost one.
A writer hands its own in again, but its disk is often among those lost.

We knew from worlds drawn with only tiny disks and many losses, where this was the commonest way for a write to reach no shelter. One of them needed only two losses.

To be placed again, a write needs two things that a slice leaves out so as to flood at under 20 bytes: its own signature, and [the ids of what it depends on](naming-the-past.md).

## Options

| | what it costs | outcome |
| --- | --- | --- |
| Shelters skip the lost place, as keepers skip to a floor | Nothing | Rejected. If the place turned up after all, no shelter would ever take it, and a write that did depend on it would be shown without it |
| Slices or parcels carry each write's past | Bytes in every pass | Rejected unbuilt |
| A hub takes over a whole slice under new places, since one signature vouches for a run | No signatures kept. But parcels must be made again, and one write that has to wait holds up the rest | Rejected unbuilt. It still needs the pasts |
| **The camp keeps what its slices leave out (chosen)** | 80 bytes and the ids for each write, in a fiftieth of the disk or 4 MB. Nothing in a pass | Below |

We had rejected the last one before, because the devices in the failing worlds were full and would have dropped it first. With a share of its own it is not dropped, and a full disk can
always afford it at sealing, since the loose entry that it comes from was larger.

## What was built

- `pasts.rs` keeps the signature and past of each write that a device seals. They follow a slice to a keeper that is sent slices only, and they outlive a repair. They go once half their
  room is used and the slice is on three firm devices.
- A device is blocked when every shelter or truck that it has fed for 12 hours, four at least, has lacked a place that it cannot give them (`foundering.rs`). It takes no receipt's word
  for that place, since the shelter that signed it may be gone with nobody knowing. Being wrong costs only a second place for some writes.
- A blocked handheld or drone lists those writes to each such peer, and sends whole the ones that the peer lacks, after everything else (`exchange/blocked.rs`). It needs no room for that.
  Any blocked device also hands in its own strays.
- The peer treats them as any write: it places one as soon as it has that write's own past, and otherwise keeps it waiting. So the order is as safe as it was.

## Which losses can block a slice

A device that has a slice has every place before it, with three exceptions. It let go of the place, which takes three firmer holders. It is a full handheld hub that read the place and did not keep it, and then the
vehicle that brought it still has it. Or **damage that could not be mended** took it. Only the last leaves a slice blocked after two losses, and only if no third disk had the place: a lone laptop and the first truck
to meet it, with one destroyed and the other damaged. The write is then on two disks, so it was never custodied. But it is whole on the survivor, and did not depend on what was lost.

So the pasts also follow a slice **to the first device outside the camp that takes it, if fewer than two keepers have it** (`needs_pasts`). That goes for a vehicle's own writes too. A camp with a hub and two keepers sends hardly any:
on `valley-1000 --write-hours 12 --hours 72`, the contacts moved 427.0 MB before and after, and a flooded update cost 15.1 bytes.

A vehicle that has been given them hands them on to each camp that it brings the slice to, until that is on three firm devices. Before, they stopped at the vehicle, and
hostile world 90082943 left a write on two handhelds of the next camp. The same run of `valley-1000` still moves 427.0 MB, at 15.1 bytes.

That run hid what it cost. In `floodline-lab pass`, where the truck has all its news from small camps, it sent 373 KB of pasts, and the useful share fell from 93.1% to 88.7%. Sending them last did not help (88.0%):
the link has room whenever a load waits for an offer or for its turn, and they took it. They now wait until no load is left to cross in either direction (92.5%, with `pass --devices 20`). So a full pass hands on none.

We looked with small random stories, 800 of each kind: three camps with no to three handhelds, a few writes and passes, and then the losses. They came from a throwaway script, so these counts have no command. Three of the stories are kept as tests.

| the losses | stories with a write that reached no shelter, before | after |
| --- | --- | --- |
| One device destroyed or wiped, and one damaged | 2 | 0 |
| A whole camp destroyed | 0 | 0 |
| A whole camp destroyed, and its truck damaged | 7 | 5 |

Those that are left are camps of three or more. Sending the pasts to the first vehicle from every camp should mend them. We did not build it then, though we [have since](bugs/writes-behind-a-lost-update-stay-put.md): at some 100 bytes a write, it is about a byte more for each of the hundred
devices that an update floods to, and that is at its limit of 20 already. The simulator's damage always costs a row, where a real truck puts back a flipped bit.

## A summary whose body is gone

A hub placed only whole writes. So a blocked summary with no body stayed where it was, though its name and status are what a family looks for, and whatever depended on it waited 7 days. That was hostile world 40051722.
Two losses are enough, since a handheld takes other camps' summaries without their bodies.

| option | outcome |
| --- | --- |
| Loose entries and waiting writes with no body | Rejected, [as before](only-copies.md). Every receipt takes those for whole |
| **The hub seals it at once, as a slice of one (chosen)** | A slice without its parcel is the commonest thing in the valley, so nothing else has to know (`place_bare`) |

It is placed by the same rule as any write, and only if that can be done there and then. Its holder waits 12 hours longer than for whole writes, so that a device which has it whole goes first.
If the body does turn up, on a device that is itself blocked, that device makes a parcel for the new place (`cargo/reuniting.rs`). It needs no signature for that: the summary has the body's digest.
Until then the record reads as partial.

In 2,000 more stories with two losses, now with reads and edits, 4 broke a clause before both changes, and none after.

## Numbers

6,000 worlds with tiny disks and many losses, drawn with about three times the usual gluts and losses coming thicker. That change to the drawing was not kept, so **these figures have no command**. The nearest is `floodline-lab hostile --tiny-disks --harm many-losses`. The two smaller fixes [listed with this one](bugs.md#writes-that-reached-no-shelter) went in too.

| worlds that broke | `Remade` | `Arrives` | `WholeAtThree` | `Running` |
| --- | --- | --- | --- | --- |
| before | 6 | 4 | 2 | 4 |
| after | 1 | 0 | 1 | 3 |

Those seeds were in view. Of up to 4,000 that were not, two still broke `Remade` and `Arrives`, each with the last copy on a repaired truck. On `valley-1000 --faults` with three days of writes, the contacts moved 2,898 MB before and after,
and the times to find, open and custody were the same.

## Wrong guesses

- That this would mend the three stories that we began with. It mended one. In the others the writer was a shelter, whose first write named its whole log as its past. A missing row of what it had
  shown meant both "it lost power before saving" and "it has never run", as on a disk that the lab has filled beforehand. The first now leaves a void row. No real laptop gains by that.
- That the pasts could go in the table of small singletons. A repair does not keep that table.
- That they could wait behind a link's parcels, and needed sending only between a hub and its members. In one world a newcomer was still a hub when it gave away its slice, and was wiped a second later.

## What it does not mend

- A slice from a camp of three or more, which only vehicles or other camps have, if the pass that took it had no room for its pasts. That takes the loss of its hub and both keepers, and damage to every other device that has it.
  So does one whose first contact was cut between the slice and its pasts, with two losses.
- What a camp seals while its pasts' room is full: a handheld's holds at most some 11,000 writes, and fewer if they name much.
- A write whose summary is gone from every disk is gone, by any design. Its writer's later writes, and others' that depend on it, cannot be shown in order.
- A write that names its past by places, and so takes in the lost one, waits until a hub [gives up on it](bugs.md#places-that-are-lost-for-good), which takes 7 days. That is so after a device has shown more than 16 writers'
  updates, or if a shelter lost power within 5 seconds of a read or a write.
- A body whose summary has got out at another place, while that place's body was lost, unless that place is a slice by itself. The peer seems to have the write, and does not ask for it. Asking for bodies too would have every truck place them again.
- The blocked copies still take room on their keepers.
