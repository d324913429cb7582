# Custody, and who may let go

## The problem

Three holders each see "custodied", and each evicts. Receipts go stale when a holder loses its disk. And a receipt for each
update, at 64 bytes of signature, would cost three times what the update does.

## Receipts are statements of everything held

A shelter or a vehicle signs *all that it holds*, as ranges of places, and the latest statement replaces the last. Such notices flood.
In `valley-1000` they are 2.2% of the bytes that contacts move.

The other option was an append-only log of pledges. It has smaller deltas, but a pledge could not be taken back, and a shelter that returns with an old
disk must do just that. With statements it needs no special case: it meets its own newer notice, outbids it with the truth, and the parcels that it
no longer holds stop being lasting, so their other holders send them out again.

Inside a camp, keepers sign the same thing for one stream, and the hub relays it. The writer checks the signatures itself.

## Letting go needs no hand-over

We first sketched a hand-over of pledges, with a message each way. It needs a round trip across the valley, two days, for every eviction.

Instead, roles are ranked: handheld, drone, truck, shelter. **A device lets go only when three devices of a higher rank hold the
update, one of them a shelter, and a shelter never lets go.** A receipt may be stale, but only because its holder has in turn been
relieved by three higher still. So no cycle of devices can count on each other, whatever order receipts arrive in.

The cost is that in a fleet with fewer than three shelters, trucks keep everything. They have 8 GB.

## What a writer trusts its hub for

Receipts speak of places, and it is the hub that tells a writer its update's place. A hub that lied could get a write marked custodied that is not.
Receipts by writer would close that, at 4,100 ranges a notice instead of about 50. We left it, and the threat model says so.
