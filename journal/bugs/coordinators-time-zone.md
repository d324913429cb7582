# A wrong clock at `fleet create` made right clocks suspect

Status: fixed

**How it showed.** With the coordinator's computer 8 hours fast, fresh records were flagged as having a wrong clock. An independent tester who followed the guide found it.

**Cause.** The fleet's founding time was trusted to within ten minutes.

**Fix.** It is trusted to within 26 hours, which covers any two time zones.

**Test.** `a_coordinator_in_the_wrong_time_zone_makes_no_clock_suspect` in `crates/cli/tests/cli/keys.rs`.
