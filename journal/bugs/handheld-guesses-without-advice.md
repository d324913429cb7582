# A handheld that got no advice on a stand-in guessed

Status: fixed

**How it showed.** It was what was left of [the stand-in that counted twice](stand-in-counts-beside-its-original.md). A phone whose log had forgotten a writer read a count of 10 where the shelter read 0.

**Cause.** The original's device had edited the record in 4 later runs, so the record could not tell whether it had the original. The handheld's log had forgotten the original's writer, and could not advise. The record then took the later runs to follow the original.

**Fix.** A record says when it needs advice that it has not been given. The index then gives up its copy, as it does for an update that may be a repeat, and a loan is returned. For one of its own records, the pocket refuses the refresh, goes on showing what it has, and asks for copies. A copy that needs no advice is kept.

**Cost.** In a camp with no laptop, such a phone shows nothing newer until a vehicle brings a copy of that record.

**Test.** `a_handheld_whose_log_cannot_advise_shows_no_guess_and_gets_a_shelters_copy` in `crates/replica/src/log/advice.rs`, and `a_record_needs_advice_on_a_stand_in_only_after_four_later_runs` in `crates/record/src/again.rs`.
