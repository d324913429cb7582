# A handheld that has shown an update which no log has differs from the shelters

Status: a limit of the model

**How it showed.** Hostile worlds 90084093 and 93023010 broke `Identical`. In each, the only log with the update is on a revoked device. The second, which takes one loss, [is fixed](revoked-laptops-edit-stays-on-a-full-phone.md).
In the first, a full phone lets go of a slice that a laptop, a truck and a drone hold, and all three are then lost, wiped or revoked.

**Cause.** The handheld may not go back, and has only the merged record, which is not signed, so no shelter could take the update from it.

**Fix.** A full phone now keeps a laptop's signed writes that no other log has, as far as it has room. No complete fix is possible. The phone must keep its record readable and never without the update, so only the shelters can move.
They may show the update only after all that it depends on, which can be the whole log, so the phone would have to keep the whole log for good. Nor can it decline to show the update: beside a shelter, it is owed a copy of a record that it has edited within 2 minutes.
When a person tells it to carry on, it writes the values again and the copies agree.

**A second attempt: keep the log for longer.** In the first world the phone once had the slice, and let it go on the receipts of a laptop and two vehicles. We tried two stricter rules in `spare_slices`, behind a switch in one build:

| a handheld drops a slice | the story from 90084093 | 300 worlds with `--tiny-disks`, from seed 700000 |
| --- | --- | --- |
| as before, once three firmer devices hold it | fails | none fails |
| only once three shelters have it, or all that there are | passes | none fails |
| by that rule if it has another's update to one of the phone's own records, or comes before such a slice | passes | none fails |

The last rule also passed the 151 stories that set a phone's capacity, and looked like a fix. Two more stories showed that it is not, so neither rule was kept:

- Most phones never have the slice, since only a camp's hub and keepers keep a log. With a fourth device in the camp, the phone differs from the shelter under the last rule too.
- It stalls after one loss. Two routes met in a camp of three 600 KB phones, whose own counts a laptop kept editing, and one of the three shelters was lost with nobody knowing. The phones could then drop nothing.
  A sighting had not crossed their camp after three days and 24 rounds of passes. Under the old rule it had.

Keeping the slices only while they fit in a small share would avoid the stall. It would help only a keeper that is full, after three losses, and only if the lost past is small, so it was not built.

**Test.** The stories `handheld-keeps-a-record-that-no-log-has` and `member-keeps-a-record-that-no-log-has`, in `crates/lab/tests/stories/open`, are expected to fail.
