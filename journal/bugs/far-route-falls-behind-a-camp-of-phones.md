# A route that falls far behind a camp of phones gets no more news through it

Status: fixed

**How it showed.** We met it while writing a story for [another bug](valley-100-faults-leaves-records-partial.md). Two trucks share only a camp with no laptop. One stays away while the other brings more summaries than a phone keeps.
After that, twenty tours of both trucks brought its shelter nothing new. An independent test on real processes showed that it is enough for the phones to fill with their own long text.

**Cause.** A phone lets go of the summaries that three shelters have. The second truck lacked some of those, so it could be given nothing that came after them, and it met no shelter that had them.
Only a vehicle fetched slices again, only for a shelter, and only from another shelter.

**Fix.** The rule in `exchange/backfill.rs` now holds on every link between a vehicle and a hub or another vehicle. A peer that is behind the floor at two contacts, and has made no progress in some stream, is helped as a shelter is.
A new or wiped vehicle that meets a shelter in between costs nothing. A request to send slices again counts as being behind, so it travels from device to device until it reaches one that has them.

Three things had to change with that. A sender that has let go of what is asked for goes on to its news. A peer's progress in a stream no longer cancels its request for that stream's old slices.
Only slices that a peer could take now count against the fifth of the disk, since later ones would otherwise keep out the earlier ones that they wait for.

**Cost.** Those slices cross each pass again. A hub may let go of newer slices that three shelters have, to make room for them. Catching up takes a tour for each fifth of the smallest disk on the way, and a few more for the request to travel.
A device that is full [fetches nothing until it has room](far-route-falls-behind-full-phones.md), and all the peers that it helps share that fifth. This fix brought [six delays of its own](helping-a-far-route-holds-up-the-helper.md), which are mended. We have not measured the cost in the large valleys.

**Test.** In `crates/lab/tests/stories/mended`: `far-route-falls-behind-a-camp-of-phones.story`, `far-route-falls-behind-two-camps-of-phones.story`, `far-route-falls-behind-a-camp-and-its-only-source.story`,
`far-route-catches-up-while-every-camp-writes.story` and `far-drone-falls-behind-a-camp-of-phones.story`. Each fails without the fix.
