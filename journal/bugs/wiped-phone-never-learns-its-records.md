# A wiped phone never learns which records it wrote

Status: fixed

**How it showed.** An independent test found a drawn world with two routes in which a wiped phone still said "catching up" of its own earlier records at the end, though its status did not. Hostile world 140001212 (`--tiny-disks`) broke `Running` in the same way.
Nothing was lost. Each such record came only a round trip after somebody had tried to read it.

**Cause.** If the phone's writes are below the floor of its hub's log, the hub asks the shelters which records they were to. It asked once. A report that it could not use was dropped, on the rule that a record which is still lacking is asked for again.
But nobody knew yet that those records were lacking. A report cannot be used if its shelter was behind the hub's floor, or if the hub has no room for all of it.

**Fix.** Those writes go back into the hub's queue (`requeue_gaps`). After a report that was too large, it asks about half as many at each contact. It gives up only on a single record that does not fit.

**Cost.** One more round trip for each report that is out of date, and one more contact for each part of one that is too large.

**Test.** `wiped-phone-is-sent-an-old-list-of-its-records.story` and `wiped-phone-has-no-room-for-the-list-of-its-records.story`, in `crates/lab/tests/stories/mended`. Each fails without the fix.
