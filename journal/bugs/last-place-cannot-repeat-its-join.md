# The phone that took a code's last place cannot repeat its join

Status: fixed

**How it showed.** It was recorded as an expected failure: a second `floodline join` was told that the code had been used, though that phone had joined.

**Cause.** The shelter refused a full code before it heard who was asking.

**Fix.** Until a code expires, the shelter hears the application first. Only a phone that has no place is refused.

**Test.** `the_phone_that_took_a_codes_last_place_can_repeat_its_join` in `crates/cli/tests/cli/roll_out.rs`.
