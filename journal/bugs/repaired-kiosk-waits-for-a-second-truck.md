# A repaired laptop's kiosk stayed shut after a truck had brought everything back

Status: fixed

**How it showed.** In an independent test of damage, staff could read every record after the truck's call, and six hours later the kiosk still showed nobody.

**Cause.** The doubt was reviewed only at the moment when the truck had sent everything. The segments behind the gap came back into the log just after that.

**Fix.** It is reviewed again whenever orphans are taken back.

**Test.** `the_truck_that_refills_an_early_gap_ends_the_doubt` in `crates/replica/src/repair/kept_tests.rs`.
