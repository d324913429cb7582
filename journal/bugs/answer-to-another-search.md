# A handheld passed off the answer to an altered search as complete

Status: fixed

**How it showed.** A member whose messages were altered before encryption listed no match, with the scope `all_arrived`, for a
name that it had just shown. It began once searches could skip hits. It was found by the project's own tests of hostile peers.

**Cause.** The member took any list of matches for the answer to its own search.

**Fix.** The answer carries a fingerprint of the search that the hub ran. If that differs, the member answers from its own disk,
and says so.

**Cost.** Eight bytes in each answer to a search.

**Test.** `a_member_that_alters_what_it_passes_on` and `a_member_that_claims_to_have_what_its_peer_has` in
`crates/lab/tests/lab/hostile_peers/mod.rs`, which both failed without it.
