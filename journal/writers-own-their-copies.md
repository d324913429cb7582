# Each writer answers for its own copies

This replaces the hub's watch list, its debts and its hush, which [the earlier entry](three-disks-in-two-minutes.md) describes.

## The problem

While a laptop imported 30,000 reports, nine sightings from a phone were still on two disks after 2 minutes, and losing the phone and the laptop's disk destroyed all nine.
The hub watched the latest 4,096 fresh writes of all writers together, so the import pushed the sightings off the list. Meanwhile the hub had stopped its log, to pass the import round one write at a time.
The keepers' disks afterwards had 2,543 entries each, and over 6 MB of bodies that the laptop never asked for or listed.
A keeper gives a new hub only the first 2 MB of the writes that it holds without a place, a limit that was meant for a vehicle's pass, and nothing sent the rest.

## The options

| option | why not |
| --- | --- |
| A watch list for each writer | It mends the import, but keeps the list that forgets, the debts, and copying that starts again at each new hub |
| Place an import no faster than the keepers take it | Its names could not be found, or leave on a truck, for the minutes that its bodies need |
| The writer sends every write to two neighbours | Members have no links to each other, and every write would cross the radio twice more |
| **The writer queues its writes, and the hub relays a window of them, the writers in turn** | Chosen |

## The rule

- A write stays in its writer's queue (`copies/backlog.rs`) until a hub says that it is on three disks. The writer asks for 64 KB at a time, so the hub's memory is bounded by flow control, and nothing is forgotten.
  Writes from before a restart, or from a time out of range, are in the queue too. They have a second window, so they never hold up a fresh one.
- The hub gives the log 10 seconds, and then sends the write to just enough holders (`copies/relay.rs`). It may be one of them itself.
- Writers take turns, weighted by the square of a write's age. The oldest gets most of the radio, which is best when all can be in time, and no writer gets none when they cannot.
- A burst of 4 MB is bulk. It is left to the log, which compresses it in batches, and is relayed only if the log makes no progress for 30 seconds.
- A vehicle, or a hub with too few members, forwards its own requests to a camp's hub that it has been linked to for 30 seconds.

One part of the hush had to stay. All links share the radio, so priority on one link is not enough, and bulk pauses on the others while late writes are being relayed.
The pause is earned by the bytes that are relayed, a millisecond for each four, and not by what a member claims. That is why the debts could go.

## What went wrong on the way

- At first every write that was relayed during a pause extended it. A steady load of 89% of the radio then kept the log paused for good after one burst (`keeper-busy-with-a-parcel`). Now only a write that is 15 seconds old does.
- A phone whose room comes and goes was sent its own held-back writes again each time, and stored them in the room that another's third copy needed. It now ignores them.
- A full phone placed a relayed write again, and the writer, a laptop, never looked for that second place, so the write stayed unmarked (hostile world 98016734). A hub now looks at each tidying.
