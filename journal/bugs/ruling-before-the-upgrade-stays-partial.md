# A record that was written again stayed partial at a device that took it before its upgrade

Status: fixed

**How it showed.** A drive took a ruling on a create from an upgraded shelter to one that had not been upgraded. That shelter showed the record as partial, even after its own upgrade, until the original arrived. It was found by a reading of the fixes to rulings.

**Cause.** A stand-in for a create is [now an edit](two-rulings-double-a-record.md) with the record's kind in its marker, and an earlier release does not read that.

**Fix.** The stored record still has the marker. The [first start after the upgrade](count-of-zero-before-the-upgrade.md) takes the origin from it, and so does any later edit. A pocket asks for a new copy, since it needs the record's subject too.

**Test.** `a_record_that_was_written_again_before_the_upgrade_gets_its_kind` in `crates/replica/src/migrations/remerge.rs`, and `a_stand_in_for_a_create_that_an_earlier_release_merged_gives_its_record_a_kind` in `crates/record/src/again.rs`.
