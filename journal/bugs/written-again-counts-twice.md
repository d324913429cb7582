# An amount that was written again counted twice when the original turned up

Status: fixed

**How it showed.** An independent test of the store wrote a stranded hand-out of 30 again. The lost write then came by drive, and the count fell by 60.

**Cause.** The new write did not name the one that it stood for.

**Fix.** It is now a *stand-in* (`crates/record/src/again.rs`). Fields named `again/ID` flag it and carry the original's amounts, which count only while the record lacks the original. Any order of arrival gives one count, and a value and its stand-ins are shown once. A create that is written again is a new record, so both appear if the original turns up.

**Cost.** A field or two in the record for each write that is written again. No stored format changes.

**Test.** `an_amount_and_its_stand_ins_count_once_in_any_order` in `crates/record/src/again.rs`, and `a_shelters_ruling_shows_a_held_back_amount_and_it_counts_once_when_its_past_turns_up` in `crates/lab/tests/lab/carrying_on.rs`.
