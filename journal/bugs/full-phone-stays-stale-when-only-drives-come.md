# A full phone that only drives reach goes on showing an older version

Status: open

**How it showed.** Harsh worlds 120 and 122, in which one USB drive is the only carrier, ended with a phone that differed from the shelters. Each phone had under 1.5 MB, and its own writes had filled it. Both stories pass if a truck's radio calls, or if the phone has its usual disk. Nothing is lost.

**Cause.** It has not been traced. A vehicle can refresh a phone's cache directly, whereas a drive has only segments, which must first fit in the phone's log.

**Fix.** None has been tried for the cause. The lone phone's story passes since the changes to [the use of a full disk](full-camp-makes-too-few-copies.md) and to [marks by drive](full-phone-hears-of-no-mark-by-drive.md).

**Test.** The open story `full-phone-stays-stale-when-only-drives-come`, and the passing `lone-full-phone-stays-stale-when-only-drives-come`.
