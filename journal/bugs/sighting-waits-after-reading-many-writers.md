# A sighting waited for a lost update if its phone had shown over 256 writers

Status: fixed

**How it showed.** By reading the fix for [the waiting sighting](sighting-waits-for-unrelated-loss.md). After a flood, a write was held back for a lost update that its phone had never shown.

**Cause.** Beyond 256 writers since its last write, a phone named its past by all the places that its hub had.

**Fix.** It names up to 4,096 writers, and keeps that list through a restart in a row of its own. The hub shortens the list once it has placed the write, so logs keep no more than they did. [Some bound remains](bounds-on-exact-pasts.md).

**Cost.** About 8 bytes for each such writer, so up to about 35 KB: in the write as it is handed in, in a subscription, and on disk at each read that shows something new.

**Test.** The story `sighting-after-reading-many-writers` in `crates/lab/tests/stories/mended`, and `a_long_past_outlives_a_restart_and_goes_with_the_next_write` in `crates/replica/src/client/seen.rs`.
