# Two counts of one item that were added apart looked like two stocks

Status: fixed

**How it showed.** An independent test of the families' pages found it. A depot had two plain rows of 100 blankets.

**Cause.** Only the form asked about a second count, and neither desk knew of the other.

**Fix.** *Supplies* flags rows of one item at one place. Staff decide whether they are one stock. Two rows that fall on different pages are not flagged.

**Test.** `two_counts_of_one_item_at_one_place_are_flagged` in `crates/lab/tests/desk/second_looks.rs`.
