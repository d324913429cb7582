# A wiped phone that was full when it caught up never takes its old records back

Status: open, not tried

**How it showed.** An independent test of the core suspected it by reading, and a story confirmed it. A wiped phone fills with new reports before it meets its hub. Its user later releases those, so it has room again. Away from its hub, it still answers "unavailable here" for the records that it wrote before the wipe. The shelters have them, so nothing is lost.

**Cause.** `take_written` in `crates/replica/src/member/recovery.rs` skips a record that does not fit, and still saves that its writes have been listed. `decline_own_records_without_room` forgets one in the same way. Nothing lists them again.

**Fix.** None has been tried. Not saving the listing would take one line, but a phone that stays full would then say "catching up" at each change of hub, and would take back records that its user has released since. A fix should remember the skipped records, and try them when there is room.

**Test.** `wiped-phone-that-was-full-never-takes-its-records-back.story`, in `crates/lab/tests/stories/open`. The old records do come back if the phone is not full.
