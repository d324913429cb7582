# The totals counted reports and roster rows, and not people

Status: fixed

**How it showed.** A death with no report counted nowhere. A guest who had died still counted as a guest, and one person on two rosters counted twice.

**Cause.** Fates were counted from reports alone, and guests from each roster's rows, with no look at links.

**Fix.** The tally keeps a correction for each person whom those two sums get wrong. Few need one, so it still holds nothing for an ordinary guest or sighting.

**Cost and limits.** The first count now lists every sighting, and asks for every guest's links. That cost has not been measured at scale. The tiles on the list of rosters ask for their guests' links, and leave out the dead.

**Test.** The tests `d9_` and `d10_` in `crates/lab/tests/desk/counting.rs`, which compare the running totals with a count from the start.
