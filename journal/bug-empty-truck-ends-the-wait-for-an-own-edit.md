# In a small fleet, an empty truck ends a repaired shelter's wait for its own edit

Status: open, not tried

**How it showed.** In an independent test of a fleet with one shelter, damage took the laptop's lasting edit, which two phones had. A truck that had been nowhere came, and a new session read the version before it. With three shelters, the laptop went on waiting.

**Cause.** At its first shelter or vehicle, a device [stops waiting](bug-repaired-device-stops-waiting.md) for its own unsettled writes, since they were most likely on its disk alone. With one shelter, even a lasting write stays unsettled.

**Fix.** None yet, but one is possible. A shelter could go on waiting for 12 hours for those writes that were custodied. Waiting for all of them would hide its earlier records for that long whenever a write is really gone.

**Test.** `known_bug_an_empty_truck_does_not_end_a_shelters_wait_for_its_own_edit_that_a_handheld_has` in `crates/replica/src/salvage/rollback.rs` is expected to fail.
