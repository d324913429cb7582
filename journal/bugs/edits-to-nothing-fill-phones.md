# Edits to records that do not exist filled other phones for good

Status: fixed

**How it showed.** An independent test of security found that 1,100 such edits from one handheld left a camp's phones too full to take copies, even after it was revoked.

**Cause.** The index never trimmed a record whose edit had come before its create, since a later update would have started it again without its past.

**Fix.** It trims them like any other, and remembers not to start them again.

**Test.** `an_edit_to_a_record_that_never_comes_is_trimmed_and_not_started_again` in `crates/replica/src/index/records.rs`.
