# A repaired shelter's new writes do not depend on what the damage took

Status: fixed

**How it showed.** A review of the repair found that a third shelter showed such a write beside an older version of a record that its writer had shown.

**Cause.** A shelter's write depended on its log, which the damage had shortened. Only phones and vehicles added the past that they were waiting for, and they left out any part of it that was named by positions.

**Fix.** `RepairWait::past_for_a_write` gives every role's next write that past. It leaves out what may have been on the damaged disk alone: [the device's own writes that had not settled](write-overtakes-its-writers-lost-write.md), and its own positions that no other device is known to have. `floodline carry-on` now writes a shelter's held-back writes again, as it does a phone's.

The change uncovered a second fault. A device that needed one neighbour's whole log compared the two logs only when that neighbour said that it had sent everything. If the neighbour had just placed a write, the wait went on. The logs are now compared again as the rest arrives.

**Cost.** Until the past is back or a person carries on, only the shelter itself shows its new writes, and they stay *saved*. Vehicles carry them meanwhile. The first such write in each run is longer by that past. Speed was not measured.

**Test.** `a_repaired_shelters_write_depends_on_what_the_damage_took` in `crates/replica/src/repair/remembered_tests.rs`. The checker now holds a repaired device to other devices' writes that it had shown, in a new session too, and likewise whoever shows its later writes.
