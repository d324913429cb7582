# A stocktake on a phone with no copy takes old hand-outs off again

Status: open, tried

**How it showed.** A phone was shown a count of 163, which was 200 less 37. It then lost its copy, went out of range, and set 150.
The shelters showed 163 or 113, and after the fix to `seen`, only 113. It was found by an independent test of the fixes to edits
and searches.

**Cause.** A stocktake carries the sum of the amounts that it takes the place of, and a phone with no copy does not know that sum.

**Fix.** Such an edit no longer replaces the count that it names, unless the phone remembers that the record had no amounts. So
the wrong number never stands alone, and a person is asked to settle it. A full fix needs the phone to keep the sum for every
count that it has shown, through restarts.

**Test.** `a_stocktake_with_no_copy_is_never_shown_alone_with_old_amounts_taken_off` and
`known_bug_a_stocktake_with_no_copy_replaces_the_count_that_was_shown` in `crates/lab/tests/requests.rs`.
