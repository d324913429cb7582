# A stocktake that is imported on a phone can be disputed by an earlier hand-out

Status: fixed

**How it showed.** It is what remains of [the same fault at a shelter](stocktake-is-disputed-by-an-earlier-hand-out.md), and was found in fixing that.

**Cause.** A record does not date its amounts, and a phone has no whole log in which to look them up.

**First attempt.** None. Reading the log mends it only where the log is whole. Dating amounts in the record would change every device's merging, and devices that were upgraded at different times would disagree on the dates. Both counts stand, with a remark, and nothing is lost.

**Fix.** [Imports no longer guess](../imports-that-do-not-guess.md). Every device now applies one rule, from the record alone, and the search of the log is gone. A stocktake replaces a count that has had hand-outs if it is dated after the record's last change. One that is dated between a hand-out and a later change to another field is not provably later, so it is a dispute on a laptop as well as on a phone. `--replace` settles it.

**Test.** `a_phone_and_a_laptop_judge_a_stocktake_alike`, in `crates/lab/tests/desk/imports.rs`.
