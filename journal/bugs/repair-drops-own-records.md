# After a repair, a handheld no longer kept the records that it had written

Status: fixed

**How it showed.** An independent test of disk faults repaired a handheld whose writes were all lasting. Away from its camp again, it could not read its own 20 sightings.

**Cause.** The list of its own records was rebuilt only from the outbox, which lasting writes have left.

**Fix.** The repair also takes the list from the intact rows of the old cache, and the next hub sends copies. Often it now [keeps the cache itself](repair-hides-own-records.md).

**Test.** `a_handheld_goes_on_keeping_its_records_whose_writes_have_left_its_outbox` in `crates/replica/src/salvage/tests.rs`.
