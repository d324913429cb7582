# Three small holes were open to strangers

Status: fixed

**How it showed.** With `require_token = false` the API answered to any host name, 4,096 invented addresses locked everybody out
of the kiosk, and an invitation code did not age while its laptop slept. It was found by an independent reading of the code.

**Cause.** No host was checked, a full table of rations refused all comers, and codes used only the steady clock.

**Fix.** The API then answers only to an address or `localhost`. Addresses beyond the limit share one ration. A code expires by
whichever clock says so first.

**Test.** `without_a_token_the_api_answers_to_no_host_name` in `crates/cli/tests/cli/strangers.rs`.
`invented_addresses_lock_out_neither_this_computer_nor_a_known_browser` in `crates/desk/src/ration.rs`, and
`a_code_ages_while_the_steady_clock_stands_still` in `crates/node/src/joining/reception.rs`.
