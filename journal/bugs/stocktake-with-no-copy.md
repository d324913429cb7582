# A stocktake on a phone with no copy takes old hand-outs off again

Status: fixed

**How it showed.** A phone was shown a count of 163, which was 200 less 37. It then lost its copy, went out of range, and set 150.
The shelters showed 163 or 113. It was found by an independent test of the fixes to edits and searches.

**Cause.** A stocktake carries the sum of the amounts that it takes the place of, and a phone with no copy did not know that sum.

**Fix.** A handheld keeps each count as it last showed it, with its own later edits, on its disk (`client/counts.rs`). A 64 MB
phone keeps those of 2,048 records. If it has forgotten one, its stocktake does not replace the count that it names, so a person
is asked to settle the two.

**Cost.** A row of up to 512 bytes for each 32 KB of capacity, and a write when a count that is shown has changed.

**Test.** `a_stocktake_with_no_copy_replaces_the_count_that_was_shown` and
`stocktakes_and_hand_outs_with_no_copy_build_on_each_other` in `crates/lab/tests/lab/requests.rs`.
