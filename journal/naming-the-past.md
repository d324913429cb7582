# Naming a write's past

## The problem

A write, a pocket and a session token each name their past by a **frontier**: a few places in hubs' streams. That is why an update costs under 20 bytes
to flood. But a frontier says both too much and the wrong thing. It takes in all that the hub had, though the device showed a few records. And it names
*places*, which can be lost with two disks while every update in them lives on at another place.

We knew from sorting the 264 worlds in 100,000 that failed at `aff8ddc`. Of the 163 that left a write unmarked, unsent or short of copies, or a device catching up, we
cut down about 50. Most were one of three stories:

- A write waited a day or a week for places that had gone, though all that its writer had been shown was at the hub.
- A wiped device said "catching up" for good, because its token named such places.
- In a fleet of one laptop, one truck and full handhelds, the writer's own copy was the only possible third. It could not count, since somebody's bulk that it had never
  shown was on two disks only.

## Options

| | what it costs | outcome |
| --- | --- | --- |
| Give up on lost places sooner | Nothing | Rejected. A long partition looks the same, so it trades a stall for a broken order |
| A roll call: give up once every device has said that it lacks them | A notice from each of 4,100 devices | Rejected unbuilt. One dead phone and it never ends |
| Exact dependencies in every slice | At a guess 10 bytes an update, on top of 19 | Rejected unbuilt. A pass would carry a third less |
| Never show what is not on the device's own disk | Nothing on the wire | Rejected. A full handheld would then stay stale for good, which breaks convergence |
| **Both names (chosen)** | Up to 16 ids in each write handed in and each token. Nothing in a contact | Below |

[An earlier note](bugs.md#places-that-are-lost-for-good) rejected naming updates as costing 200 entries a write. That was wrong, twice over. It counted all that the pocket has, where only
what was shown *since the last write* is needed. And it took the two names for alternatives. The ids can be a second chance that is dropped whenever it grows large.

## What was built

`client/seen.rs` keeps the ids of what a device has shown since its last write. A record names its newest updates by its live values, and by a short list of those that left
none, such as amounts. When that overflows, the device falls back on its frontier as of then, and starts naming again from there. With it:

- A hub places a write once it has either the frontier or the ids.
- A token is met by the disk that gave it, by the frontier, or by a hub that has the ids.
- A pocket that is ahead of its hub for 2 minutes is started afresh from that hub, if the hub has all that it *showed*. So a responder who walks into a camp with older news
  can search there at once. Before, she had only her own records until the next vehicle.
- Where shelters are few, a device that is short of room publishes an **anchor**: the summaries that it has with no hole under them, and its own custodied writes. A writer counts
  its own copy as the third if its ids are all anchored. Later an anchor also came to list the summaries beyond its holes, and shelters to publish their marks.

## Numbers

The same 163 seeds, as each part went in. Other fixes went in alongside, so these are not clean attributions.

| | still failing |
| --- | --- |
| Ids for placing and for tokens | 131 |
| Anchors, ids kept on disk, and keepers that fetch third copies | 38 |
| Holes fetched again, receipts heard when full, and stuck writes handed over | 25 |
| The checker's excuse for a hopeless token made exact ([reviewed](checker-reviews.md)) | 18 |
| Pockets started afresh, and the rest of [the bugs](bugs.md#the-second-hundred-thousand) | 5 |

Those seeds were in view. On 100,800 that were not, 46 failed at that point.

## Wrong guesses

- That a pocket could go back freely over what it had not shown. If another's edit has replaced one of the device's own bodies, that body is gone, and the older version could not be
  read. Counting such an edit as shown mended that and withheld ten marks. It now only pins the pocket.
- That a shelter could take its whole log as shown after each restart, to save a sync on reads. Three worlds in 100,000 then stalled. It now voids the row at the first read that
  changes it and writes it 5 seconds later, which is two syncs in 5 seconds at most.
- That a search's headline could be treated as unnameable. Rosters are searched all the time, so nearly every write after a search fell back on the frontier.

## What it does not mend

A slice carries only the frontier. If its writer and a slice before it are both lost, it waits behind the gap though it may not depend on anything there.
A loose entry now carries the ids too, so a repaired disk can hand it in again. For sealed slices we at first built nothing. [The camp now keeps the ids](blocked-slices.md).
