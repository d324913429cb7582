# A hub left a parcel to a member that never heard a vehicle

Status: fixed

**How it showed.** Hostile world 120025025, with `--patchy --tiny-disks`, broke `Running`. After 12 passes of a truck, 17 writes from a camp with no laptop were still called *saved*.

**Cause.** A handheld hub declines a parcel that three members hold, if one of them will take it to a vehicle itself. That member was out of the truck's range, and the other two wait a day or more for their hub to act.

**Fix.** A hub with room to spare takes such a parcel once it is 12 hours old, if no shelter or vehicle has it.

**Test.** `a_hub_takes_a_parcel_from_members_that_never_hear_a_vehicle` in `crates/lab/tests/lab/promises.rs` plays that world, which fails at `98ac347`.
