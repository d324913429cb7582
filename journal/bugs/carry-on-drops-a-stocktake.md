# Carrying on dropped a stocktake

Status: fixed

**How it showed.** An independent test of the core, on real processes, found that a count that had been recounted as 20 went back to 90 after `carry-on`.

**Cause.** A stocktake that had absorbed amounts was written again only if the phone could list every lost edit. It cannot for a lease, or for a recount in a roster.

**Fix.** The stocktake is also written again if the amounts in both copies have the same sum. If they differ, the count is disputed, as before. It costs one more stand-in.

**Test.** `a_stocktake_that_followed_a_surviving_amount_is_written_again`, in `crates/lab/tests/lab/carrying_on/last_copies.rs`.
