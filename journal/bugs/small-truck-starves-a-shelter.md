# A truck that had been full brought a fourth shelter nothing

Status: fixed

**How it showed.** An independent test of replication, on real processes, found it. An 8 MB truck filled up on a tour of
three shelters. In three more trips it brought the fourth shelter nothing, old or new.

**Cause.** The truck let go of summaries that three shelters had. The fourth could take nothing that came after them,
and slices were fetched again only in a fleet with under three shelters.

**Fix.** A vehicle remembers, on disk, how far each shelter that is behind its floor had got. It fetches the missing
slices from other shelters, up to a fifth of its disk at a time (`exchange/backfill.rs`).

**Cost.** Those slices cross a pass again. There is one new row in the store, which an older program ignores.

**Test.** `small-truck-serves-a-fourth-shelter.story`, in `crates/lab/tests/stories/mended`. It fails without the fix.
