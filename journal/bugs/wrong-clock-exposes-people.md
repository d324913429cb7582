# A clock that was years wrong exposed children and expired people

Status: fixed

**How it showed.** An independent test set a laptop's clock on by 15 years, and its kiosk gave a child of 7 as 22, with her place. With the clock reset to 1970, people whose records had expired came back.

**Cause.** Ages from dates of birth, and expiry, rested on the device's own clock alone.

**Fix.** Both use the device's [estimate of the time](../time-estimate.md). What the public sees goes by whichever end of its range protects people.

**Test.** `a_clock_that_jumps_on_by_years_puts_no_child_on_the_kiosk` and `a_clock_that_goes_back_brings_no_expired_person_back_to_the_public` in `crates/lab/tests/desk/clocks.rs`.
