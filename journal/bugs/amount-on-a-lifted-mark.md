# A mark that read as an amount was not in force

Status: fixed

**How it showed.** A reading of the merge suggested that an amount on a lifted mark of "do not disclose" might restore it. It does, and should: the field then reads as a number, and any mark that is not an explicit false is in force. But an amount that was concurrent with the lifting gave the same number, and left the mark lifted.

**Cause.** Any removal by a shelter lifted the mark, whatever amounts it had not absorbed.

**Fix.** A value lifts a mark only if it has absorbed every amount. A shelter lifts it again as usual.

**Test.** `a_mark_that_reads_as_an_amount_is_in_force_whether_or_not_the_amount_followed_the_lifting` in `crates/replica/src/client/marks.rs`.
