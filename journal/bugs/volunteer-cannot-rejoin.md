# A volunteer cannot join again once the first shelter's name is gone

Status: fixed

**How it showed.** An independent test of the operator's tools joined with `--at HOST`, and later beside another shelter. The second join failed on looking up the first host.

**Cause.** A failed lookup ended the search before the other peers and the broadcast.

**Fix.** The search goes on, and names the host if nothing else is found.

**Cost.** None.

**Test.** `a_listed_peer_whose_name_is_gone_does_not_stop_a_volunteer_from_joining` in `crates/cli/tests/cli/rulings.rs`.
