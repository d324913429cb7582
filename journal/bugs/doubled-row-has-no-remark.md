# One death was counted twice with no remark

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. It happened for a row that was twice in one file, and for a man who was in both a roster and a list of people.

**Cause.** Two rows are two people until somebody links them, and nothing said so.

**Fix.** The plan remarks on each new row that repeats another, and on each new death whose name and age fit another death. It joins nobody, since two people can share a row's every cell.

**Cost.** Each new death takes one search.

**Test.** `a_row_that_may_count_somebody_twice_gets_a_remark` in `crates/lab/tests/desk/left_out_rows.rs`.
