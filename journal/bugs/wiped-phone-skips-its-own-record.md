# A wiped phone on its own did not take back a record that its new log had skipped

Status: fixed

**How it showed.** Hostile world 797 showed it. A small phone lost its disk, and was then served only by passing trucks.
Days later it still answered "catching up" for one of its own records.

**Cause.** Its new log began above that record's create, so it could not list the record, and learnt of it only when a
client asked.

**Fix.** A hub with such a gap asks the shelters for the records that the device's latest 256 writes in the gap may have
made. A device that is its own hub lists its records again when the copies come.

**Test.** `wiped-phone-skips-its-own-record.story`, in `crates/lab/tests/stories/mended`. It fails without the fix.
