# A kiosk on an older image of its whole disk shows people who were marked since

Status: a limit of the model

**How it showed.** It is a documented limit. A computer's whole disk is put back to an earlier image, or an earlier copy of a data folder runs on another computer or at another path. The kiosk gives the place of somebody who was marked after the copy was made.

**Cause.** Until a peer returns one of its receipts, the device has the same bytes as after an ordinary restart. [From then on it doubts its marks](any-peer-ends-a-doubt-about-marks.md).
The same goes for an erasure that the device ordered and then knew to be undone: it may witness a confirmation that reaches it before the undo does again.

**Why it is open.** A rule that doubts such a disk doubts every restart too, and would shut a lone shelter's kiosk after each power cut. [An older folder on the same computer is detected](older-folder-vouches-for-its-marks.md), by files outside it, but an image puts those back too.
Restore from a drive, or keep the public away until the laptop has caught up.

**Test.** `known_bug_a_laptop_on_an_older_copy_of_its_disk_doubts_its_marks` in `crates/replica/src/repair/limit_tests.rs`, and the open story `orderer-on-an-older-disk-overrules-its-undo`.
