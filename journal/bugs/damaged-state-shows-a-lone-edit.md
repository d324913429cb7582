# After losing its state, a phone showed its own edit as the version of a record

Status: fixed

**How it showed.** In an independent test of damage, a phone showed a record whole, left its camp, and lost its state. A new session edited that record, and read it as partial, with one update.

**Cause.** The repair cleared the rows that say what has been shown, and did not note that they were gone. As its own hub, with an empty log, the phone then also gave itself an empty copy of the record.

**Fix.** The repair notes that they are gone. Until a neighbour has served it as its hub, the device shows no copy that has only its own edits, and lists those edits instead.
A first version hid every copy that lacked its create, after any lost disk. Hostile world 329 showed that this hid a partial record which the phone had been shown since.

**Cost.** One new row. Until then, an edit with no copy reads as "unavailable here" even if its record is new.

**Test.** `a_handheld_that_has_lost_its_state_does_not_show_a_lone_edit_as_a_version` in `crates/replica/src/salvage/tests.rs`.
