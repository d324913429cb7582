# A phone cannot read its edit of a record that is held back

Status: fixed

**How it showed.** An independent test found that hostile world 140030161 (`--tiny-disks --aftermath`) broke `OwnWrites` and `Identical`. Beside a shelter, a phone answered "unavailable here" for a record that it had edited, and its copy of another differed from the shelter's.

**Cause.** Full phones had let go of the fleet's first slice, which a laptop, a truck and a drone held. The truck was wiped, the drone was revoked and the laptop's store was cut short, so only revoked devices still had it.
The copies that differ are [a known bug](handheld-keeps-what-no-log-has.md). All that came after that slice is held back, including the create of the record that the phone then edited with no copy. The story passes if the drone is not revoked.

**Fix.** The phone was right. No device may send that copy, since no write is shown without its past, and [the promise](../edits-with-no-copy.md) owes a copy only from a shelter that has the record. The checker now asks for one at the end of a run only if it also asks the shelters to show the create.

**Test.** The story `blind-edit-to-a-record-that-is-held-back` in `crates/lab/tests/stories/mended`. `a_blind_edit_may_be_unavailable_in_the_end_only_if_no_shelter_may_show_its_record` holds the checker.
