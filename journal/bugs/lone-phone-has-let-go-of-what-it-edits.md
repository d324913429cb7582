# A lone phone cannot read a record that it edits long after showing it

Status: open, tried

**How it showed.** The project's audit of the promises found it. The phone says "unavailable here", and lists its edit.

**Cause.** It keeps the last 8,192 records that it showed, or 256 if it is full.

**Fix.** None is possible. A phone can be shown more records than its disk holds, and may then edit any of them with no hub in range. It must accept the edit, and may not show it alone as a version, since that would lack updates that it has shown. Only the bound can move.

**Test.** The expected failure `known_bug_a_lone_full_phone_reads_its_edit_of_a_record_that_it_showed_long_ago`, in `crates/replica/src/client/past_tests.rs`.
