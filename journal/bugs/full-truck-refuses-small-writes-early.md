# A full truck refuses very small writes before they come to a sixteenth of its disk

Status: open, not tried

**How it showed.** An independent test of a full truck of 700 KB saw writes of 106 bytes refused after 21,412 bytes at `ce75612`, where 43,750 are promised. While the truck [fetches old slices for a shelter](old-slices-take-the-crews-room.md), that is now 17,384 bytes in the simulator. The refusal is clear, and nothing is lost.

**Cause.** The room that is kept is a share of the disk, and a small write probably takes several times its own bytes there. We have not measured that.

**Fix.** None yet.

**Cost.** None.

**Test.** `crates/lab/tests/stories/open/full-truck-refuses-small-writes-early.story` is expected to fail.
