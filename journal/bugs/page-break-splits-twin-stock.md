# A page break split twin stock

Status: fixed

**How it showed.** A stock of 70 was listed as 90 and as 80. It was found by an independent test of the desk.

**Cause and fix.** See [twin-guest-escapes-the-mark.md](twin-guest-escapes-the-mark.md).

**Test.** `twin_stock_is_one_row_at_the_end_of_a_page` in `crates/lab/tests/desk/twins.rs`.
