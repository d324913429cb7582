# `search` said "on a roster" of a guest whose check-out was in dispute

Status: fixed

**How it showed.** One desk checked her out while another changed her bed, and the search showed no sign of that. It was found by
an independent test of the clients.

**Cause.** It looked only at the first value.

**Fix.** It says "on a roster or checked out".

**Test.** `a_search_shows_that_a_guests_check_out_is_in_dispute` in `crates/cli/tests/cli/edits.rs`.
