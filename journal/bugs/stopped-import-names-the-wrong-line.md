# An import that stopped had stored rows after the line that it named

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. Up to 15 later rows were stored. Nothing was lost.

**Cause.** Rows are written in batches, in which a small row can fit after a large one has not. A roster's rows are also ordered by place, so earlier lines can be unwritten.

**Fix.** The message no longer claims a cut between two lines. It says that the counts are exact, and that importing again is safe. Writing one row at a time would have made the old message true, at the cost of a sync for each row.

**Test.** `an_import_that_runs_out_of_room_does_not_claim_to_have_stopped_between_two_rows` in `crates/lab/tests/desk/left_out_rows.rs`.
