# A handheld that has shown an update which no log has differs from the shelters

Status: open, not tried

**How it showed.** Hostile worlds 90084093 and 93023010 break `Identical`. In each, the only log with the update is on a revoked device. Until the timer was removed they also broke `Dependencies` with `--aftermath`, as did 97078010 `Survives`. Worlds 97072557 and 97078010 now pass.

**Cause.** The handheld may not go back, and has only the merged record, which is not signed, so no shelter could take the update from it.

**Fix.** None yet. The handheld would have to keep the signed updates behind each copy until three disks have them, and these two are full phones of under half a megabyte. When a person tells it to carry on, it writes the values again and the copies agree.

**Test.** The stories `handheld-keeps-an-update-that-no-log-has` and `handheld-keeps-a-record-that-no-log-has` in `crates/lab/tests/stories/open`.
