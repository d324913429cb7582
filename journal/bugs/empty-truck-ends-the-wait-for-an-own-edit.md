# In a small fleet, an empty truck ended a repaired shelter's wait for its own edit

Status: fixed

**How it showed.** In an independent test of a fleet with one shelter, damage took the laptop's lasting edit, which two phones had. A truck that had been nowhere came, and a new session read the version before it. With three shelters, the laptop went on waiting.

**Cause.** At its first shelter or vehicle, a device stopped waiting for all its own unsettled writes, on the guess that they had been on its disk alone. With one shelter, even a lasting write stays unsettled.

**Fix.** The device no longer guesses. Its first write with no neighbour notes in a row that it is alone, and its next link or drive removes that row. After a repair it stops waiting only for the writes that it made since then. It waits for its other writes as for any other update, for up to 12 hours after it has met a shelter or a vehicle.

**Cost.** One small row, which is written once each time that the device starts to write alone. If a write is really gone, but the device had a neighbour after making it, earlier records are now withheld for those 12 hours or until `carry-on`. That is also so if the damage took the new row, or if the write was made before the upgrade.

**Test.** `an_empty_truck_does_not_end_a_shelters_wait_for_its_own_edit_that_a_handheld_has` and `a_phone_at_another_camp_waits_for_its_own_edit_that_has_left_it_but_not_for_a_write_that_never_did` in `crates/replica/src/salvage/wait/tests.rs`.
