# A full phone that only drives reach goes on showing an older version

Status: open, partly fixed

**How it showed.** Harsh worlds 120 and 122, in which one USB drive is the only carrier, ended with a phone that differed from the shelters. Each phone had under 1.5 MB, and its own writes had filled it. Both stories pass if a truck's radio calls, or if the phone has its usual disk. Nothing is lost.

**Cause.** A drive has only segments, which had to fit in the phone's log. By radio, a full hub may read a segment without keeping it. For the same reason, the phone's own writes could stay *saved*.

**Fix.** A full hub now reads a drive's segments under the same rule as a vehicle's, and tells its members the positions of their writes in them. Both worlds pass.
Of 11 other failing worlds of `--harsh --tiny-disks`, two now pass. We have not traced the rest, such as seeds 32100062 (`Running`), 32100072 (`Identical`) and 32100295 (`OwnWrites`).

**Cost.** A drive can now leave holes in a full phone's log, as a vehicle can.

**Test.** `harsh_worlds_keep_every_promise`, and the story `lone-full-phone-stays-stale-when-only-drives-come`. The story `full-phone-stays-stale-when-only-drives-come` is expected to fail.
