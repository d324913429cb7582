# A corrected alias was still a lead

Status: fixed

**How it showed.** A phone that had dropped a record listed it under a withdrawn alias. It was found by an independent test of the clients.

**Cause.** Only `name` and guests got tombstones.

**Fix.** One function says in which fields an edit replaces a name.

**Test.** `a_corrected_alias_is_no_lead` in `crates/replica/src/index/coverage_tests.rs`.
