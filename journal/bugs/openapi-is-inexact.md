# The OpenAPI description was inexact

Status: fixed

**How it showed.** A tester that generates requests from the description had valid ones refused and invalid ones accepted. A
version's digest could exceed the range that was described for it. It was found by an independent test of the API.

**Cause.** Kinds and ids were described as any string, and unsigned numbers as signed ones.

**Fix.** Kinds are an enumeration, ids have a pattern, and digests and device numbers have their true range. A request that fits the description
can still be refused for its meaning, such as a session token that no device issued.

**Test.** `the_api_describes_itself_and_has_metrics` in `crates/cli/tests/cli/records.rs`.
