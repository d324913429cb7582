# Edits' text never crossed a camp with no laptop

Status: fixed

**How it showed.** It was found while tracing [a valley with faults](valley-100-faults-leaves-records-partial.md). Two trucks share only one camp, which has no laptop. A report is lasting on one side, and an edit with text is lasting on the other.
The record was then whole at no shelter, for good, with no fault at all.

**Cause.** Edits' bodies go on to every shelter once they are lasting, but they were offered only to shelters and vehicles.

**Fix.** After 8 hours, a vehicle also offers one to a handheld hub that has a better score than its own for some shelter that lacks it. A busy hub has no room for spare copies, so it keeps up to a twentieth of its disk
for those, each until a vehicle has taken it or for two days. It can take one only while it still has that edit's summary.

**Cost.** Spare room in those passes. In `gorge --cut-off --seed 1`, 241.3 MB of bodies crossed contacts, where 240.9 had.

**Test.** `routes-meet-in-a-camp-with-no-laptop.story` and `routes-meet-at-a-hub-with-no-room-to-spare.story`, in `crates/lab/tests/stories/mended`, fail without the fix.
