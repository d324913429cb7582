# Carrying on brought back a death that had been corrected

Status: fixed

**How it showed.** An independent test of the operator's tools had a phone write "dead", and a laptop correct that, in a camp that then drowned. After `carry-on`, the other shelter showed both. A guest who had been checked out came back in the same way.

**Cause.** The phone's own write was written again under a new id, which its last copy did not know to be replaced. A record with only such writes to restore was not compared at all. And a correction back to the surviving value was taken to be there already.

**Fix.** `LastCopy::outdated` judges each surviving value by its original, and every record with an own write to restore is compared.

**Test.** `a_value_that_had_been_corrected_does_not_come_back`, in `crates/lab/tests/lab/carrying_on/last_copies.rs`.
