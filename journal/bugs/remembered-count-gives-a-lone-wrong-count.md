# A phone with no copy could still give a wrong count that stood alone

Status: fixed

**How it showed.** A phone was restored from a backup that remembered an older count, and its stocktake of 150 showed as 130. A
nearly full phone counted 150 and then 140, and that showed as 103. A phone listed its own stocktake of 150 as 187. The first came
with [remembering counts](stocktake-with-no-copy.md). It was found by an independent test of that fix.

**Cause.** A restored disk's counts were believed. And a copy with only the phone's own edits did not take in the amounts that its
own stocktake had absorbed.

**Fix.** A phone forgets its counts when it learns of a lost disk. In a copy with only its own edits, a stocktake sets the sum of
the amounts (`Grip::apply`).

**Test.** `a_count_that_a_backup_remembers_is_not_believed` and `a_full_phone_with_no_copy_builds_on_its_own_stocktake` in
`crates/lab/tests/lab/requests.rs`.
