# An amount that arrived after a recount was taken off it with no flag

Status: open, partly fixed

**How it showed.** An independent tester, a model, logged a hand-out of 15 on one device, and then recounted 90 at another that had not heard of it. The stock became 75.

**Cause.** A recount takes the place of only the amounts that its device had. That is the right sum if the goods left after the count, and nobody can tell from the records whether they did. The desk showed no doubt.

**Fix.** A recount sets `history/recount`, and each amount at the desk writes again the value that it finds there. Two values show that neither knew of the other, with no clock, and the row says *Count again* until the next recount. Clocks alone were rejected: a record keeps only the time of its last change, so the next hand-out would hide the doubt. They remain as the sign for an amount that has no note.

The note was first under `kept/`. An existing test showed that it then counted as a correction, which set one imported copy of a stock apart from its twin. Release 0.3.0 would have done the same, so it is under `history/`.

**What is left.** An amount from the API, the command line, release 0.3.0 or a twin copy of the stock has no note on this record. It is flagged only while nothing has been logged since the recount. A stocktake from a sheet or the API writes no note, and is never flagged.

**Cost.** One short field in each amount and recount from the desk, and one read before an amount. A desk of release 0.3.0 shows the doubt as "Accounts differ".

**Test.** `crates/lab/tests/desk/recounts.rs`. `known_bug_another_clients_late_amount_is_flagged_after_a_further_hand_out` shows what is left.
