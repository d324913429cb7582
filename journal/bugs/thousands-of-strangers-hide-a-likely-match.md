# Thousands of strangers hide a likely match

Status: open

**How it showed.** With 2,000 other Michaels, the first page for Michael Morison lacks Michael Morris. It says `more`, but the desk stops at a page that ends in weak scores, so an alert or a dead namesake can be missed. It was found by the project's own tests.

**Cause.** The postings give the match no better an estimate than the strangers.

**Fix.** None yet. The vocabulary would have to offer every word that counts as evidence.

**Test.** `known_bug_a_likely_match_is_found_behind_thousands_of_strangers` in `crates/replica/src/index/coverage_tests.rs`.
