# A kiosk on an older copy of its disk shows people who were marked since

Status: a limit of the model

**How it showed.** It is a documented limit. A data folder is put back to an earlier copy, and the kiosk gives the place of somebody who was marked after the copy was made.

**Cause.** Until a peer returns one of its receipts, the device has the same bytes as after an ordinary restart. [From then on it doubts its marks](any-peer-ends-a-doubt-about-marks.md).

**Why it is open.** A rule that doubts such a disk doubts every restart too, and would shut a lone shelter's kiosk after each power cut. The creation time of the store's file would reveal some copies. We did not build that: it misses disk images, and would stop the exports of every folder that has only been moved.
Restore from a drive, or keep the public away until the laptop has caught up.

**Test.** `known_bug_a_laptop_on_an_older_copy_of_its_disk_doubts_its_marks` in `crates/replica/src/repair/limit_tests.rs`.
