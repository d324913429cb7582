# The next of kin was checked in, in place of the guest

Status: fixed

**How it showed.** `#contact+name` was read because it came before `#beneficiary+name`. It was found by an independent
test of the desk.

**Cause.** The leftmost column that fitted won.

**Fix.** The closest fit wins, wherever it is.

**Test.** `the_closest_hashtag_wins_wherever_it_is_and_other_columns_become_notes` in
`crates/desk/src/exchange/sheet.rs`.
