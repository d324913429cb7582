# One record that needs advice holds up all of a phone's others

Status: open

**How it showed.** It is the cost of [not guessing at a stand-in](handheld-guesses-without-advice.md). In a camp with no laptop, the phone shows nothing newer until a vehicle brings a copy of that record.

**Cause.** The phone cannot work out the next version of one of its own records, and its cache moves only as a whole.

**Fix.** None was built. For news that follows the stand-in, none is possible: once the phone has shown that, it may not show its own record without the stand-in, and it must keep that record readable. Only a log that forgets no writer could always advise, and a phone's is bounded.
News that does not follow the stand-in could be shown. But a handheld hub has its records only as of its whole log, so it would need a second index as of an earlier position.

**Test.** The expected failure `known_bug_a_handheld_whose_log_cannot_advise_on_one_record_shows_another`, in `crates/replica/src/log/advice.rs`.
