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
  So is the rest of a burst whose first writes have already waited their 2 minutes.
- An import can fill every phone in a camp that no vehicle reaches. A full phone therefore still takes fresh writes from the relay, in 2% of its disk that no other bodies may use.
- A vehicle, or a hub with too few members, forwards its own requests to a camp's hub that it has been linked to for 30 seconds.

One part of the hush had to stay. All links share the radio, so priority on one link is not enough, and bulk pauses on the others while late writes are being relayed.
The pause is earned by the bytes that are relayed, a millisecond for each two, and not by what a member claims. That is why the debts could go.

## What went wrong on the way

- At first every write that was relayed during a pause extended it. A steady load of 89% of the radio then kept the log paused for good after one burst (`keeper-busy-with-a-parcel`). Now only a write that is 15 seconds old does.
- A phone whose room comes and goes was sent its own held-back writes again each time, and stored them in the room that another's third copy needed. It now ignores them.
- A full phone placed a relayed write again, and the writer, a laptop, never looked for that second place, so the write stayed unmarked (hostile world 98016734). A hub now looks at each tidying.
- In crowded world 21130 a writer restarted in mid-burst. Bulk resumed, its link got an eighth of the radio, and its next requests were queued behind its own older writes, so the hub saw nothing late.
  Sending requests ahead of their writes, a smaller window for old writes and a longer pause did not mend that by themselves. Keeping the pause for 10 seconds after the last urgent request did.
  With all four, none of the 400 worlds of `hostile --crowded-radio --harm passing --from 21000` is late. At `d0c3401` one was.
- When 200 phones came back in range on a radio of 10 KB a second, each sighting was already over 10 seconds old, so it was relayed at once, and the pauses kept the log from marking it.
  The log's 10 seconds now count from when a phone that was alone joins its hub.

## Two other faults with the same roots

**Phones could not search during an import.** A member is shown only what the keepers have too. The last entries of the import were loose, and loose entries wait behind older bodies, so the keepers
lacked them for as long as the bodies took. With 18,000 reports in the simulator, 40 of 60 searches found nothing, most of them after the import had ended. A hub now seals its log when an answer is waiting for busy keepers,
since slices go ahead of bodies, and none of the 60 fails. A search can still miss its 3 seconds while summaries alone are made faster than the radio carries them, or while bulk is paused.

**A hub placed no writes for a long time under overload.** Ten real phones made 1,400 writes a second for 45 seconds, on a radio of 2 Mbps. At `d0c3401` the hub's log stood at 4,825 entries from the 60th second to the 100th.
The watch list kept the *newest* 4,096 writes, so the hub fetched those out of turn and held them back, while its hush kept the earlier ones from coming. Now a burst keeps its order, and nothing was held back.
The log stood still for one sample of 10 seconds, when the burst became bulk and the pause ran out. Both builds then placed about 125 writes a second (dev profile against release, on a busy machine).
