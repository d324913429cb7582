# Carrying on left the phone's own stocktake stranded

Status: fixed

**How it showed.** An independent test of the operator's tools had one phone hand out 30 and another count 65, and both were lost. After both carried on, the count read 70 or 35.

**Cause.** A stocktake is written again only on a copy that has exactly the amounts that it absorbed, and the phone could not restore an amount that it knew only as a sum.

**Fix.** It now [restores the sum](carry-on-counts-an-amount-twice.md) first. Once all of a record's lost amounts count again, a stocktake absorbs just what its original did.

**Test.** `a_phones_stocktake_of_another_phones_lost_amount_is_written_again`, in `crates/lab/tests/lab/carrying_on/last_copies.rs`.
