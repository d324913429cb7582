# Settling a count split twin stock

Status: fixed

**How it showed.** After staff kept 65, there were stocks of 65 and 80. It was found by an independent test of the clients.

**Cause.** Only equal rows were twins, and a count that the desk wrote did not say which twins it included.

**Fix.** Imported supplies with one camp, place, item, unit and notes are one stock, whose differing counts are a dispute. Keeping
a count records the twins that it includes.

**Test.** `counts_from_two_versions_of_a_file_are_a_dispute_that_either_side_or_a_stocktake_settles` in
`crates/lab/tests/desk/twins.rs`.
