# A handheld that gets no advice on a stand-in still guesses

Status: open, tried

**How it showed.** It is what is left of [the stand-in that counted twice](bug-stand-in-counts-beside-its-original.md), and has been shown only in the merge. A handheld's copy of a count can be wrong by an amount that was written again. Shelters and vehicles are not affected.

**Cause.** The original's device must have edited the record in 4 later runs, so that the record cannot tell whether it has the original. The stand-in must also come from a handheld's log that has forgotten the original's writer, which takes 8 later runs of that device. The record then takes the later runs to follow the original, unless the stand-in doubts that.

**Fix.** Advice from the log narrowed it to this case. The handheld could give up its copy, as it does for an update that may be a repeat. We did not make that change: a log does not know whether the record needs advice, so it would also drop copies that are exact, the phone's own among them.

**Test.** `known_bug_with_no_advice_a_stand_in_is_not_counted_after_four_runs_that_do_not_follow_its_original` in `crates/record/src/again.rs`.
