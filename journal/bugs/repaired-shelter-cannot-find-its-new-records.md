# One earlier record with a like name made a repaired shelter refuse a whole search

Status: fixed

**How it showed.** In an independent test of [the fix for searches after a repair](repaired-search-gives-old-names.md), which caused it, a search for a new "Maria Santos" answered "catching up", since an earlier "Marta Santos" matched too.

**Cause.** A search was refused if any hit could be older than the device had shown it.

**Fix.** A shelter leaves those hits out if it has a better one. Its answer already says that it does not cover every record. If the best hit is an earlier record, it still refuses.

**Test.** `a_search_finds_a_new_record_beside_an_earlier_one_with_a_like_name` in `crates/replica/src/salvage/wait/tests.rs`.
