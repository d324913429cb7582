# An undated stocktake from before the upgrade replaces later changes, once

Status: fixed

**How it showed.** It is what remains of [importing again](csv-again-undoes-the-desks-work.md), and was found by reading that fix. A sheet that an
earlier release had imported undid hand-outs, moves and check-outs when it was imported again.

**Cause.** That release did not store what a row said, so an old row can be known only by the traces that it left.

**First attempt.** Rosters are mended. A guest's field was named for the row's name and age, so the guest is known again, even after checking out, and a bed or a sex
that differs becomes a dispute. So does a stocktake that is dated before a recount or a hand-out.

A stocktake with no date now goes by the time at which its file was saved, so a later hand-out or recount is kept beside it, as a dispute.

What remains is an old stocktake whose file has been given a new time. A row was once left out if it had the very number that the count had been set to before its hand-outs. That also
[refused an ordinary first sheet](ordinary-stocktakes-are-refused.md) after a refill, so it was undone. The record and the row are the same in both cases,
since a record does not say which release or command set its count. The row is applied, with a remark that gives the count which it replaced.

**Cost.** A bed that has really changed in a roster sheet from before the upgrade makes a dispute, once. So does any undated stocktake that was saved a minute or more before the count here last changed.

**Fix.** [Imports no longer guess](../imports-that-do-not-guess.md). A row with no date never replaces a count. It stands beside the hand-outs or the recount as a dispute, once.

**Test.** `records_that_the_first_importers_made_are_known_again`, in `crates/desk/src/exchange/sheets/tests.rs`.
