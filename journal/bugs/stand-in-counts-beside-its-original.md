# An amount that was written again could count twice

Status: fixed

**How it showed.** It was found by reading [the fix for diverging counts](ruled-amounts-diverge.md). Five hand-outs of 10, one of them written again, took 50 off in one order of arrival and 60 in another.

**Cause.** A record names only the last 4 runs of a device. One that had the original and 4 later runs could not tell that it had the original, and guessed. No record of bounded size can always tell.

**Fix.** A log knows exactly which updates it has had. Whenever it hands a stand-in to an index or to a handheld's cache, it adds unsigned advice that says whether the original, as an update to the same record, comes before it (`crates/replica/src/log/advice.rs`). The record uses that where it cannot tell by itself. A shelter's log always knows. A handheld's log that has forgotten the original's writer gives no advice, which takes 8 later runs of that device, and [the record then still guesses](handheld-guesses-without-advice.md).

**Cost.** A batch of updates with a stand-in whose original is in the log takes one scan of the log's table of contents, and opens the original's slice. Advice is about 30 bytes in a refresh.

**Test.** `an_amount_counts_once_though_later_runs_hide_whether_its_original_came` and the test after it in `crates/replica/src/log/advice.rs`, and `a_stand_in_does_not_count_beside_an_original_that_four_later_runs_have_hidden` in `crates/record/src/again.rs`.
