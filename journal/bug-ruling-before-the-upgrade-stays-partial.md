# A record that was written again stays partial at a device that took it before its upgrade

Status: open, not tried

**How it showed.** A drive takes a ruling on a create from an upgraded shelter to one that has not been upgraded. That shelter
shows the record as partial, even after its own upgrade, until the original arrives. It was found by a reading of the fixes to
rulings.

**Cause.** A stand-in for a create is [now an edit](bug-two-rulings-double-a-record.md) with the record's kind in its marker, and
an earlier release does not read that.

**Fix.** None yet. An upgrade could merge each stored record that has such a marker and no kind again.

**Test.** `known_bug_a_stand_in_for_a_create_that_an_earlier_release_merged_gives_its_record_a_kind` in
`crates/record/src/again.rs`.
