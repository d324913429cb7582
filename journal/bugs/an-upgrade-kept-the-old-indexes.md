# An upgrade kept the old indexes

Status: fixed

**How it showed.** An upgraded shelter gave the place of protected people whom a phone had renamed or unlinked, and missed an Arabic name. An upgraded phone exposed a guest who had left. It was found by an independent test of upgrades.

**Cause.** Marks were built from present values, and old words had no script.

**Fix.** A migration step derives marks from the log, and words from the stored names. It slows the first start (not measured). A handheld recovers only what its log still has. The rebuilding of words has no test in the repository.

**Test.** `a_mark_covers_a_name_that_was_replaced_before_it_came_also_after_an_upgrade` in `crates/replica/src/index/coverage_tests.rs`.
