# A stocktake that is written again can miss amounts that cancelled before the upgrade

Status: fixed

**How it showed.** It is what [an earlier fix](ruled-stocktake-on-a-roster.md) left, and a unit test confirms it. A count in a record that is not a supply is given +10 and -10, and is later set. A shelter has the +10 and a different -10,
both merged by `98ac347` or an earlier release. It writes the held-back stocktake again, which then does not count that -10.

**Cause.** Those releases kept no note of amounts that come to zero, so the field looks like a number that has had none, such as an age. A supply's counts are always taken to have had amounts.

**Fix.** A migration adds the missing notes (`crates/replica/src/migrations/cancelled_amounts.rs`). A shelter reads its log once, and adds exactly those that are due. Any other device has no whole log, so it notes every number
in a record that has been edited, and a doubtful stocktake is then refused. We had tried taking every number for a count for good, but that applies the stocktake's rule to every later correction of an age.

**Test.** `a_shelter_gets_exactly_the_missing_notes_and_a_phone_at_least_those` in that file, and `a_stocktake_on_a_roster_is_not_written_again_without_amounts_that_cancelled_before_the_upgrade` in `crates/record/src/again.rs`.
