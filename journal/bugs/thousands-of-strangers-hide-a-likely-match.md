# Thousands of strangers hide a likely match

Status: fixed

**How it showed.** With 2,000 other Michaels, the first page for Michael Morison lacks Michael Morris. It says `more`, but the desk stops at a page that ends in weak scores, so an alert or a dead namesake can be missed. It was found by the project's own tests.

**Cause.** The postings give the match no better an estimate than the strangers.

**Fix.** The vocabulary also offers the words that share the query's first three letters and agree with it. A weight of 0.15 failed, because the query run together resembles "Michael", which raises every stranger's estimate. It is 0.45. A loose spelling with another beginning can still be missed.

**Cost.** On eleven sets from `tools/name-sets.py`, in one run each, recall in the first 10 and alerts were unchanged on nine, rose by at most 0.003 with three slips, and fell from 0.999 to 0.997 on Chinese and Korean names. False alerts moved by at most 0.002. The machine was too busy to compare times.

**Test.** `a_likely_match_is_found_behind_thousands_of_strangers` in `crates/replica/src/index/coverage_tests.rs`.
