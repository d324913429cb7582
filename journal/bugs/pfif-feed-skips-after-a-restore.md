# The PFIF feed skipped people after a restore, and could not be paged

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. After a folder was put back, a follower never got a placeholder, since the old file of dates agreed with the old store. A note could also come without its person, and a client that paged with `skip` never finished.

**Cause.** Only a changed hash gave a person a new date. A sighting that was logged during a run was sent alone. `skip` was ignored.

**Fix.** The file records each date that it has issued, and the gap at each restart. A follower whose date is in a gap and was never issued gets everybody. Dating everybody anew for all followers was tried first, and rejected: one script with a fixed date would have done that at every request. A person who gains an entry during a run is left for the next. `skip` and `max_results` are refused.

**Test.** `a_follower_that_has_read_past_an_old_file_gets_everybody_even_after_another_has_asked` in `crates/desk/src/exchange/entry_dates.rs`, and `the_feed_refuses_to_be_paged` in `crates/lab/tests/desk/pfif.rs`. The note that came alone needs a race, and only the tester's case shows it.
