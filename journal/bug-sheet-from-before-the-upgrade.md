# An undated stocktake from before the upgrade replaces a recount, once

Status: open, tried

**How it showed.** It is what remains of [importing again](bug-csv-again-undoes-the-desks-work.md), and was found by reading that fix. A sheet that an
earlier release had imported undid hand-outs, moves and check-outs when it was imported again.

**Cause.** The earlier release did not store what a row said, so an old row can be known only by the traces that it left.

**Fix.** All of those traces are now used. A guest's field was named for the row's name and age, so the guest is known again, even after checking out, and a bed or a sex
that differs becomes a dispute. A count keeps the number that it was set to, which a value now gives as `counted`, so a row with that number is left out and the hand-outs stay.
A row that is dated before a recount becomes a dispute.

One case remains: the row has no date, and a recount has replaced its number. A record keeps no history, so the record and the row are then exactly what they would be for
the next day's ordinary stocktake. Refusing it, or making a dispute, would do the same to every changed row of the first ordinary sheet after the upgrade. It is applied,
with a remark that gives the count which it replaced.

**Cost.** A first stocktake with no date is left out if it has the very number that the count was set to before amounts changed it. A bed that has really changed
in a roster sheet from before the upgrade makes a dispute, once.

**Test.** `a_stocktake_from_before_the_upgrade_undoes_no_hand_out` and `a_roster_sheet_from_before_the_upgrade_undoes_no_move_and_no_check_out` show the fix.
`known_bug_an_undated_stocktake_from_before_the_upgrade_replaces_a_recount_once` is expected to fail. All are in `crates/lab/tests/desk/sheets.rs`.
