# Old slices for a wiped shelter took the room of a truck's crew

Status: fixed

**How it showed.** An independent test of [another fix](full-truck-never-catches-up-a-wiped-shelter.md), on real processes, saw a truck of 700 KB refuse its crew's writes as full after 26 KB of them. A sixteenth of the disk is promised. Nothing was lost.

**Cause.** That fix let old slices fill the disk until 8% was free. A device's own writes stop at 3%, and take more room than their bytes.

**Fix.** `can_backfill_from_reserve` holds a further twelfth of the disk back.

**Cost.** A full truck carries fewer old slices on each tour, so a wiped shelter can take more tours to catch up.

**Test.** `crates/lab/tests/stories/mended/old-slices-leave-the-crew-its-room.story` breaks `OwnRoom` without the fix.
