# A full phone showed a laptop's edit that no shelter could ever get

Status: fixed

**How it showed.** Hostile world 93023010 broke `Identical` after one loss. A laptop's only member has no room to follow its log. The phone shows the laptop's edit to its record, and the laptop is revoked before a vehicle has come.

**Cause.** The phone had only the merged record, which is not signed, so no shelter could take the edit from it.

**Fix.** If no keeper follows its log, a laptop sends its own signed writes ahead of a refresh that shows them. The phone keeps them as writes that wait, and hands them in if nobody else holds them.

**Cost.** Up to a thirty-second of a full phone's disk, until those writes are safe elsewhere. Beyond that share, or 128 KB of such writes, [the wider bug](handheld-keeps-what-no-log-has.md) remains.

**Test.** The story `handheld-keeps-an-update-that-no-log-has` in `crates/lab/tests/stories/mended`.
