# A small truck that was full never caught up a wiped shelter

Status: fixed

**How it showed.** An independent test of far routes drew a world with three shelters and trucks of 700 KB, in which one shelter is wiped. That shelter stayed "catching up" for good. A shorter story shows the same at `ce75612`.

**Cause.** With the third shelter empty, the truck might let go of no more news, and filled. The shelter could take that news only after older slices, which the truck had let go of, and a full device fetched none again.

**Fix.** A full vehicle fetches slices again for a shelter, into the room that it keeps for its crew's writes, down to about 16% of its disk (`can_backfill_from_reserve`). It lets go of them once they are safe. A full peer is sent those slices ahead of any news.

**Cost.** Meanwhile the crew has less room for its own writes: [about 13% of the disk](old-slices-take-the-crews-room.md) at the least, where it was about 19%.

**Test.** `crates/lab/tests/stories/mended/full-truck-catches-up-a-wiped-shelter.story` fails without the fix. [The old text still does not follow](small-truck-brings-a-wiped-shelter-no-old-text.md).
