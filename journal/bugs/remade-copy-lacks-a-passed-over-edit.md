# A full handheld hub could make a copy that lacked an edit

Status: fixed

**How it showed.** By trying to break the fix that lets [a hub make copies from its log](wiped-small-phone-walks-off.md). No run showed it.

**Cause.** A full handheld hub reads some slices without keeping them. If one has a blind edit to a record whose create is still in the log, the log no longer has all of that record's updates. Only vehicles, which keep every slice that they read, had made copies before.

**Fix.** The log already notes such records, and no longer makes copies of them.

**Test.** `a_record_is_not_made_again_without_an_edit_that_was_passed_over` in `crates/replica/src/log/since.rs`.
