# The checker allowed no answer for a blind edit that followed an unseen replacement

Status: fixed

**How it showed.** Hostile world 120035188, with `--patchy --tiny-disks`, broke `OwnWrites`. A drone's edit replaced another device's value that no read had shown. It then edited an older record with no copy, and answered "unavailable here".

**Cause.** The fault was the checker's. It counts a replaced update as part of the device's past, so the lone edit would have broken `Dependencies`. But it allowed "unavailable here" only after a read of another's update.

**Fix.** Replacing another device's value now counts as having shown it at the time when it was written. A review found that the first form of this rule, which used the time of the replacement, excused more than it had to. That a drone may answer so at all is [another bug](blind-edit-exception-is-wider.md).

**Test.** `replacing_anothers_value_unseen_brings_its_past_and_so_the_exception` in `crates/check/tests/judge.rs` checks both answers, with and without the replacement.
