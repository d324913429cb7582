# A stocktake that is written again can miss amounts that cancelled before the upgrade

Status: open, tried

**How it showed.** It is what [an earlier fix](ruled-stocktake-on-a-roster.md) left, and a unit test confirms it. A count in a record that is not a supply is given +10 and -10, and is later set. A shelter has the +10 and a different -10,
both merged by `98ac347` or an earlier release. It writes the held-back stocktake again, which then does not count that -10.

**Cause.** Those releases kept no note of amounts that come to zero, so the field looks like a number that has had none, such as an age. A supply's counts are always taken to have had amounts.

**Fix.** None. We tried taking any number for a count if its record has had an edit of nothing but amounts. That misses amounts that came with a value, and the test still failed. Taking every number for a count passes the test, but it applies
the stocktake's rule to ages for good: correcting one would depend on every earlier edit of the record, and a ruling on it would be refused if the record had both an earlier and a later edit. That costs more in an ordinary flood than this bug does.
Making the notes from the log would mean reading all of it at the first start, and a handheld has no log to read.

**Test.** `known_bug_a_stocktake_on_a_roster_is_not_written_again_without_amounts_that_cancelled_before_the_upgrade` in `crates/record/src/again.rs`.
