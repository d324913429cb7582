# A third copy can be late when it has to cross a repeater

Status: fixed

**How it showed.** Three hostile worlds with `--patchy` broke `ThreeDisks`, at `98ac347` and since. Nothing was lost. In 120061152 a write stayed on two disks for as long as a phone hung, which was nearly 5 minutes. In 120035128, with `--tiny-disks`, the last of a drone's 19 long writes missed the 2 minutes on a radio at an eighth of its speed. In 120071018, a drone that cannot hear its camp's hub wrote after a long hang, and the write was still on its disk alone 6 minutes later.

**Cause.** There were three.

1. The only phone with room was a keeper that reached the laptop through the phone that hung. It had every summary, so it did not count as stalled, and the hub's roll call left it out. The hub never found that it was short-handed, so nobody else repeated.
2. The drone was too full to place its writes. It gave each to the laptop, through a repeater, and also to two phones that had dialled it when the crowded radio made their hub seem silent. Those passed it to the laptop again, so it crossed the radio up to eight times.
3. Members offer to repeat for a device that has no link to their hub, with pauses that double up to 10 minutes. The drone hung through the early calls, and wrote between two late ones. A phone that is its own hub could do the same.

**Fix.**

1. A hub pings a member behind a repeater that has not answered for a write which it was passed (`review_shortfall`).
2. A vehicle that is hearing from a laptop leaves its unplaced writes to that link, and does not give them to members too (`find_stuck`). It does not send a write again that a peer has placed meanwhile (`note_placed_by`, `next_leftover`).
   With 40 other seeds, that story failed 11 times before and now never. [A larger burst is still late](megabyte-through-a-repeater-on-a-slow-radio.md).
3. The pause is at most a minute if the device is a vehicle, or a hub that is short-handed (`repeater.rs`).

**Cost.** While such a device hangs in range, or cannot hear them, members send beacons for 8 seconds in each minute, where it was in each 10 minutes.

**Test.** The stories `keeper-behind-a-hung-repeater`, `burst-through-a-repeater-on-a-slow-radio`, `parked-drone-wakes-deaf-to-the-hub` and `lone-phone-wakes-deaf-to-the-hub` in `crates/lab/tests/stories/mended` fail without the fixes.
