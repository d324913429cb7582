# Others' edits stop a phone's own writes

Status: fixed

**How it showed.** An independent test of small phones filled 40 rosters that a 2 MB phone had edited. It then refused a sighting, having written 13 KB.

**Cause.** A refresh could take all but 1% of the disk, and own writes need 4%.

**Fix.** Once others' values in its records take an eighth of the disk, their growth must leave 18% free, less what own writes have taken (`member/headroom.rs`). A first attempt counted every copy as others' growth, and kept a wiped phone from taking back its own records (`wiped-small-phone-walks-off`).

**Cost.** Such a phone stops following its hub sooner. A nearly full one reads through its cache for each refresh, whose time was not measured.

**Test.** The story `others-edits-leave-room-for-own-writes` in `crates/lab/tests/stories/mended`.
