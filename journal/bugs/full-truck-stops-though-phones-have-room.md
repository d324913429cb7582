# With one or two shelters, a full truck stops carrying though phones have room

Status: open

**How it showed.** An independent test of [the one rule for drops](../one-rule-for-drops.md) filled trucks of 1 and 8 MB, and switched them off between stops. In seven small fleets, later texts never arrived, and in some
neither did the summaries. In another, a full phone's writes never arrived. Release 0.2.0 delivered them all, by dropping copies that were not custodied, so this is a regression.

**Cause.** From reading the code and the truck's rows: the truck's pinned copies never get three other holders, so their room never comes back. One bundle may take all of that room, a phone with room is not
always made the third holder, and a carried write is never offered to a phone. The truck also forgot its bundles' holders at each restart.

**Fix.** Only the last of those is mended, and the test has not been repeated since. A carrier should keep a share for segments, and give each pinned copy to any phone that has room.

**Cost.** None.

**Test.** `crates/lab/tests/stories/open/full-truck-stops-among-two-shelters-and-an-absent-phone.story` is expected to fail.
