# A handheld that has shown an update which no log has differs from the shelters

Status: open, tried

**How it showed.** Hostile worlds 90084093 and 93023010 broke `Identical`. In each, the only log with the update is on a revoked device. The second, which takes one loss, [is fixed](revoked-laptops-edit-stays-on-a-full-phone.md).
In the first, a full phone lets go of a slice that a laptop, a truck and a drone hold, and all three are then lost, wiped or revoked.

**Cause.** The handheld may not go back, and has only the merged record, which is not signed, so no shelter could take the update from it.

**Fix.** A full phone now keeps a laptop's signed writes that no other log has, as far as it has room. No complete fix is possible. The phone must keep its record readable and never without the update, so only the shelters can move.
They may show the update only after all that it depends on, which can be the whole log, so the phone would have to keep the whole log for good. Nor can it decline to show the update: beside a shelter, it is owed a copy of a record that it has edited within 2 minutes.
When a person tells it to carry on, it writes the values again and the copies agree.

**Test.** The story `handheld-keeps-a-record-that-no-log-has` in `crates/lab/tests/stories/open`.
