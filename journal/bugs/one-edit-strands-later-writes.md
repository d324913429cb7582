# One accepted edit strands all of a device's later writes

Status: fixed

**How it showed.** A sighting had `place: 7`. A colleague set its status and added 1 to its place, and another device then set `place: 9`. Every peer dropped that device as "garbled", its later reports stayed on its own disk, and a drive that it filled was called damaged. An independent tester, a model, found it on real processes.

**Cause.** The edit got two notes under the name `place/~device`: one as a part of a person's account, and one as a stocktake. Receivers refuse an update with a repeated field. The writer made no such check before it signed, and each of its writes depends on the one before.

**Fix.** `Handed::sign` takes a `WellFormed`, which only the receivers' own checks make. Notes are kept in a map, so the first under a name stays.
A device that is already stranded signs the edit again at its first start after the upgrade. A peer skips such an edit and keeps the link, unless the sender is its own hub. [The design](../freeing-a-stranded-device.md) has the options.

**Cost.** One more check and one more hash of the body for each write. The first start after the upgrade reads the outbox once more. A stocktake of `status`, `place`, `camp` or `seen_at` may lack its own note, and is then flagged if any of the record's editors is revoked.
A drive that the device filled while it was stranded should be emptied: see [upgrading](../../docs/upgrading.md#a-device-that-030-has-stranded).

**Test.** `a_field_that_is_both_a_part_of_an_account_and_a_count_can_be_set` in `crates/replica/src/client/device_notes.rs`, the tests in `crates/replica/src/storage/migrations/repeated_notes/`, and `a_laptop_and_a_phone_that_release_0_3_0_stranded_send_all_their_writes` in `crates/cli/tests/cli/upgrades.rs`, which starts from folders that 0.3.0 stranded. The story `edit-of-a-counted-place-strands-its-writer` plays the first showing.
