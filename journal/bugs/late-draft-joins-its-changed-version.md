# A late request puts an earlier version of a draft in the tray

Status: fixed

**How it showed.** It was a known issue, with an expected failure. A request that arrived after its changed version entered the tray too, without the later "do not disclose".

**Cause.** The tray knew which requests it had seen, but not which of two was the later.

**Fix.** Versions are numbered, and the tray remembers the highest. See [the design and its cost](../visitors.md#one-identity-and-an-order-of-versions).

**Test.** `a_draft_that_arrives_after_its_changed_version_stays_out_of_the_tray` in `crates/lab/tests/desk/visitors.rs`.
