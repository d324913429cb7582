# Carrying on brought back a count that had been lowered and then cleared

Status: fixed

**How it showed.** In an independent test of recent fixes, a laptop lowered a roster's count, cleared it, and was destroyed. A phone that had shown both edits was told to carry on. It and the shelter then showed the first count, with no dispute.

**Cause.** The phone could not tell which amounts had been lost, so it could not write the removal again as it was. In that case it disputes the surviving count with the one that it last showed, but a cleared field has no count.

**Fix.** It disputes the surviving count with a removal.

**Test.** `a_count_that_was_lowered_and_cleared_by_lost_edits_does_not_come_back_undisputed` in `crates/lab/tests/lab/carrying_on.rs`.
