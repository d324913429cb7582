# The totals cut a number short on a phone

Status: fixed

**How it showed.** In an independent test's screenshot at 360 pixels, 1250000 read as "1250".

**Cause.** The table scrolled sideways, with no sign that it did.

**Fix.** On a narrow screen each row wraps, and each cell has its own label. A table takes more height there.

**Test.** `no_total_is_cut_short_on_a_phone` in `crates/lab/tests/desk/twin_stock.rs`.
