# A phone took the answer to an altered search for the answer to its own

Status: fixed

**How it showed.** The hostile peers' tests altered a phone's search on its way. The phone then listed nobody, and claimed to have covered all arrived records.

**Cause.** Nothing tied the hits to the search that the hub had really been given.

**Fix.** The answer has that search's fingerprint, as the answer to a subscription does. A phone that finds another answers from its own records, and says so.

**Cost.** Eight bytes in each answer to a search.

**Test.** `a_member_that_claims_to_have_what_its_peer_has` in `crates/lab/tests/hostile_peers`.
