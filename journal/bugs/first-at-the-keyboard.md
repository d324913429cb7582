# The first visitor to a desk with no account became staff

Status: fixed

**How it showed.** At a kiosk that was set up without an account, anybody could make the first one. It was found by an independent
test of security.

**Cause.** The desk took whoever was at its keyboard for its operator.

**Fix.** A browser may make the first account only while the device is alone and has no records, as it is when it is being set up.
After that it takes `floodline staff NAME`.

**Test.** `nobody_becomes_staff_by_being_first_at_a_desk_that_has_records` in `crates/cli/tests/cli/strangers.rs`.
`only_staff_get_past_the_search_and_only_from_the_desks_own_pages` now makes its record after the first account.
