# In two stories a small device ended with an older copy of a record, and neither was traced

Status: open, not tried

**How it showed.** Two hostile worlds broke `Identical`. In one (8300893, with `--harm two-losses --patchy`), a drone of 1.4 MB ended with an older copy of the record that its sighting is about. Its story fails at `83838f7`. In the other (8701038, with `--harm two-losses --tiny-disks`), a phone of 750 KB ended with an older, partial copy. Its story holds at `83838f7`, and failed on a later build.

**Cause.** It is not known. The drone's looks like [the full vehicle's stale record](bug-full-vehicle-shows-a-stale-record.md), which is fixed, but nobody has shown that it is the same.

**Fix.** None was made for them. Both stories hold now, so they may have been fixed by another change, or only hidden by timing.

**Test.** No test fails. The stories `small-drone-keeps-a-stale-subject` and `small-phone-ends-with-an-older-copy` are in `crates/lab/tests/stories/mended`, so CI shows it if either comes back.
