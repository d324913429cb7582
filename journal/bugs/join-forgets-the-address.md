# `join --at` forgot the address

Status: fixed

**How it showed.** Where broadcasts did not get through, the volunteer's phone never linked to the shelter that had just enrolled it. An independent tester who followed the guide found it.

**Cause.** The address was used for joining, and not saved.

**Fix.** It is saved in `peers`. If the folder already has settings, they are left alone, and `join` says what to add.

**Test.** `the_address_that_a_volunteer_joined_at_is_kept` in `crates/cli/tests/cli/keys.rs`.
