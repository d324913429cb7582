# A phone cannot read its edit of a record that is held back

Status: open, not tried

**How it showed.** An independent test found that hostile world 140030161 (`--tiny-disks --aftermath`) broke `OwnWrites` and `Identical`. Beside a shelter, a phone answered "unavailable here" for a record that it had edited, and its copy of another differed from the shelter's.

**Cause.** Full phones had let go of the fleet's first slice, which a laptop, a truck and a drone held. The truck was wiped, the drone was revoked and the laptop's store was cut short, so only revoked devices still had it.
The copies that differ are [a known bug](handheld-keeps-what-no-log-has.md). All that came after that slice is held back, including the create of the record that the phone then edited with no copy. The story passes if the drone is not revoked.

**Why it is open.** No device may send that copy, since no write is shown without its past. Only refusing the edit would meet the rule, and [that is worse](blind-edit-exception-is-wider.md). It takes three losses, and the edit is kept.

**Test.** `crates/lab/tests/stories/open/blind-edit-to-a-record-that-is-held-back.story` is expected to fail.
