# A rename before a link escaped the mark

Status: fixed

**How it showed.** A phone renamed a sighting while a shelter linked it to a marked woman. Devices that got the rename first gave her place under the old name. It was found by an independent test of the desk.

**Cause.** The index took the names that an entry had when the link arrived.

**Fix.** The index keeps each name that an edit replaces. That costs a row for each, and one read of the record for each batch with such an edit (not measured). A handheld keeps those rows only while it has the record.

**Test.** `a_mark_covers_a_name_that_was_replaced_before_it_came_also_after_an_upgrade` in `crates/replica/src/index/coverage_tests.rs`.
