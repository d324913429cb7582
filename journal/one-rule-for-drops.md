# One rule for every drop

Transit, second copies, the memory relay, answers and eviction each used to decide for themselves when a copy could go. Several took something else for custody: a position, a
log's floor, one shelter, or four days. Now each deletion takes a `Release`, and only `permit` in `custody/release.rs` makes one. Its `Grounds` list every reason that there is.
Two of those, `Cached` and `Derived`, [are not yet proof of custody](bugs/cached-copies-go-without-receipts.md).

## How a fleet with few shelters still delivers

A carrier there needs phones among its three other holders, and needs to hear of them quickly, since its room for transit turns over no faster than that.

| change | why |
| --- | --- |
| Anchors, and the logs of the peers that it meets, count as holders | A full phone's receipts leave out much of what it has |
| An offer says whether its offerer has pledged the bundle, and a peer's `Got` counts like its receipt | With two shelters, the source is the third holder, and the copy can go within one tour |
| The carrier asks each peer which of its carried writes it holds | The writer's own copy and a neighbour's second copy have no receipts |
| A bundle that is too large is cut into parts by its sender | The room is only 3% of a full disk |
| A bundle that every shelter has gets at most a quarter of that room | It may never find a third holder |
| In a fleet of one shelter and one vehicle, the vehicle pledges no fourth copy once 1% of its disk is used | It could never let go of one |

In a fleet of three devices, no three others exist. There the carrier waits for both of the others, just as "lasting" waits for all the shelters that there are. Without that,
`vehicle-fills-with-summaries-among-two-shelters` stops for good.

## What was tried

Removing only the exception broke that one story, and none of 300 hostile worlds with tiny disks. Keeping carried writes until custody then stalled
`full-drone-serves-full-phones-and-one-shelter` at round 51 of 55. The drone had pledged about 2 MB that the shelter and three phones also held.
Carrying those bundles in transit gained nothing at first, because the drone pledged them at the next offer, once they were custodied. Declining that offer took the story to its last eight writes.

## What it costs

- **Availability.** If no third device has room, the carrier's copy is the third for good. When such copies fill its room for transit, it carries no more, where it used to go on.
  That needs fewer than three shelters, a full vehicle, and phones that are full [or out of reach](bugs/full-truck-stops-though-phones-have-room.md).
- A carried write goes to each shelter that lacks it until it is custodied, so it can get up to three more positions. The same holds for a missing writer's second copy. Each applies once.
- A shelter keeps every text that was pushed or relayed through it, unless it has the bundle. The bytes were not measured.
- The protocol has seven more messages, and an offer has one more byte. A carried write or bundle has one more small row. No stored row changed its layout.
