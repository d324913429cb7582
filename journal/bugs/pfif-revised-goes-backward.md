# A later export was taken for an older one

Status: fixed

**How it showed.** In an independent test of round trips, a check-out, and a death from a phone whose clock was a minute slow, never reached the importing fleet. Nothing said so.

**Cause.** Versions were ordered by the time of the latest value, which falls when that value is removed, or is replaced under a slower clock.

**Fix.** A shelter's export says how many updates the person's records have, and two exports of one shelter are ordered by that. Two shelters' exports are still ordered by time, which now counts a check-out. If the times and the counts disagree, an element that differs is left out by name.

**Cost.** About 60 more characters for each element of an export, and for each imported record. Any change to a roster makes the next import write its linked people again.

**Test.** `a_later_export_counts_though_its_latest_value_has_been_removed` in `crates/lab/tests/desk/pfif.rs`.
