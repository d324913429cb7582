# A search costs more the wider the roster that it hits

Status: open

**How it showed.** An independent test imported 600 guests with 120 further columns, and searches hung. The hang is fixed, but the cost still grows. With 0, 10 and 120 further columns, the kiosk found a rare name in 5, 9 and 65 ms, and a name that nearly all of them shared in 0.2, 0.3 and 1.4 s (medians of five, a development build of 88d4074, on a busy machine).

**Cause.** A roster is one row of the store, so a search reads and decodes all of it to give one guest.

**Fix.** None was tried. Decoding only that guest's fields would lower the cost, but the whole row would still be read. Removing the growth needs rosters that are stored in parts.

**Test.** `known_bug_a_search_costs_no_more_for_a_wide_roster` in `crates/lab/tests/desk/registers.rs`.
