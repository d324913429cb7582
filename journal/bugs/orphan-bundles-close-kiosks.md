# A repaired laptop's drives cannot be taken whole if bundles outlive their segment

Status: fixed

**How it showed.** In an independent test of [an earlier fix](repaired-laptops-drives-close-kiosks.md), damage took the only copy of a segment and spared its bundles. Every take of that laptop's later drives exited 1, and closed the taker's kiosk.

**Cause.** Each drive had the bundles, and the taker counted them as waiting for a segment that would never come. The earlier fix left out only the bundles of segments that had survived.

**Fix.** Such a bundle goes on the drive as a new kind of piece, `OrphanBundle`. A taker that has the segment stores it, and any other skips it once the drive's segments have all been tried.
It is not left off, because it may be the last copy of a text whose summary another shelter has. A drive that was filled before the fix still fails, so use a fresh one.

**Cost.** Earlier releases cannot read the new piece, and count it as refused. Speed was not measured.

**Test.** The two tests in `crates/replica/src/repair/spent.rs`.
