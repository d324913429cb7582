# A repaired shelter's search gave a name that it had shown corrected

Status: fixed

**How it showed.** In an independent test of [the fix for older versions](repaired-keeper-shows-an-older-version.md), reads said "catching up", and a search gave a corrected name and a guest who had left.

**Cause.** A hit whose record was withheld stayed in the results, as a name with no summary.

**Fix.** A search that has such a hit answers "catching up", as a list does.

**Test.** `a_search_gives_no_name_from_a_record_that_may_be_older` in `crates/replica/src/salvage/wait/tests.rs`.
