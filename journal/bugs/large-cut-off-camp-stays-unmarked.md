# A large camp that was cut off for four days left writes unmarked

Status: open, tried

**How it showed.** In an independent test, a camp of 75 phones with no laptop wrote more than one phone holds. 4,079 writes were never called lasting, and an edited record ended whole at one shelter.

**Cause.** Not traced. That test's scenario was not kept, and we have not made it happen again. Since then, [edits' text has come to cross a camp with no laptop](edits-stop-at-a-camp-with-no-laptop.md), which may or may not be related.

**Test.** None fails. `crates/lab/tests/stories/mended/large-camp-is-cut-off-for-four-days.story` plays such a camp, with phones of 2 MB, and keeps every promise. Three other stories of 75 phones of 4 MB, with 4,621 writes in four days and then two to four healings, keep every promise. So does `gorge --cut-off --camps 5 --shelters 4 --handhelds 300 --seed 8 --hours 400`,
in which a camp of 74 phones of 16 MB is cut off for three days: all 118,466 writes were called lasting.
