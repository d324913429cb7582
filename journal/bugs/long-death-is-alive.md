# The kiosk called a guest alive whose death was told in a long cell

Status: fixed

**How it showed.** An independent test of the clients imported "Deceased at 03:10, taken to the morgue" for somebody with an earlier sighting. `floodline search` said "checked out" of any deceased guest.

**Cause.** The desk reads the death from a note. A long note is not in the summary that a search has.

**Fix.** An import writes a short status, and keeps the cell as a further note. Where an earlier import has left a long one, the kiosk says "Ask at the desk", though the staff's search still says "Checked out" until the file is imported again with `--replace`. The command line uses the desk's rule.

**Cost.** One more field for each long status.

**Test.** `a_long_account_of_a_death_reaches_every_search` in `crates/lab/tests/desk/doubtful_cells.rs`.
