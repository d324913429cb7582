# A wiped phone that was full when it caught up never took its old records back

Status: fixed

**How it showed.** An independent test of the core suspected it by reading, and a story confirmed it. A wiped phone fills with new reports before it meets its hub. Its user later releases those, so it has room again. Away from its hub, it still answers "unavailable here" for the records that it wrote before the wipe. The shelters have them, so nothing is lost.

**Cause.** `take_written` in `crates/replica/src/member/recovery.rs` skipped a record that did not fit, and still saved that its writes had been listed. `decline_own_records_without_room` forgot one in the same way. Nothing listed them again.

**Fix.** Both now note the record as postponed, with its size. The phone takes back those that fit, leaving 8% of its disk free, after a release, at each change of hub and every 30 minutes. Releasing a postponed record cancels it.

**Cost.** One small row for each, up to one for every 16 KB of disk (4,096 on 64 MB). Beyond that, the phone does not save its listing and asks its next hub again, so a record that was released meanwhile can come back. Records that an earlier release skipped are not known.

**Test.** The story `wiped-phone-that-was-full-never-takes-its-records-back` in `crates/lab/tests/stories/mended`, which fails at `98ac347`.
