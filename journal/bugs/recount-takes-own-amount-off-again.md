# A stocktake had the phone's own earlier hand-out taken off it again

Status: fixed

**How it showed.** An independent test of the core had a phone hand out 10, release the record without ever reading it, and count 80 after its lease had ended. The shelter showed 90 and 70.

**Cause.** A phone remembered only the counts that it had shown, so it neither knew that amount nor knew that it had forgotten one.

**Fix.** Releasing such a record marks its amounts as forgotten, so a stocktake with no copy is refused until the record has been read again. An own amount in a field that was never shown is now remembered too.

**Test.** `a_stocktake_is_refused_once_the_phones_own_amounts_have_gone_with_its_copy`, in `crates/replica/src/client/stocktake_tests.rs`.
