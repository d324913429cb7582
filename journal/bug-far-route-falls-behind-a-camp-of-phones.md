# A route that falls far behind a camp of phones gets no more news through it

Status: open, not tried

**How it showed.** We met it while writing a story for [another bug](bug-valley-100-faults-leaves-records-partial.md). Two trucks share only a camp with no laptop. One stays away while the other brings more summaries than a phone keeps.
After that, twenty tours of both trucks bring its shelter nothing new.

**Cause.** A phone lets go of the summaries that three shelters have. The second truck lacks some of those, so it can be given nothing that came after them, and it meets no shelter that has them.

**Fix.** None yet. A vehicle already fetches slices again for a shelter that is behind its floor (`exchange/backfill.rs`), and a handheld hub could do the same for a vehicle.
It would then also spend passes and its own disk on every new or wiped vehicle, most of which soon meet a shelter, so that needs measuring in the large valleys.

**Test.** `open/far-route-falls-behind-a-camp-of-phones.story`, in `crates/lab/tests/stories`, is expected to fail.
