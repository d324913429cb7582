# A new guest was taken for a stranger whose row had the same digest

Status: fixed

**How it showed.** An independent test of the clients imported 60,000 guests after 20,000 others. Two were left out as possible namesakes of strangers.

**Cause.** A 32-bit digest stood for a row across a whole camp.

**Fix.** It has 64 bits. An older mark counts only if it also has the row's place or name.

**Cost.** Up to 11 more characters in each mark.

**Test.** `strangers_whose_rows_share_a_short_digest_are_two_guests` in `crates/lab/tests/desk/doubtful_cells.rs`.
