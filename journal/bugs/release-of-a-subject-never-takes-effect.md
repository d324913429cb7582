# A released subject is kept for good

Status: fixed

**How it showed.** An independent test of phones' caches released a roster, and then the sighting about it. The roster stayed.

**Cause.** The first release was put off and forgotten.

**Fix.** It is noted on disk. Releasing a record releases its subject too, if that was released and not edited since, or if the device never wrote to it.

**Test.** `a_subject_goes_with_the_last_record_about_it_unless_it_is_still_the_phones_own` in `crates/replica/src/member/releases.rs`.
