# A lone phone cannot read the last of over 65 sightings, each about the one before

Status: fixed

**How it showed.** An independent test of phones' caches read the last of 70, and left.

**Cause.** Subjects are followed 64 deep, and [a trail that is cut short is never shown](long-trail-hides-the-subject.md).

**Fix.** The hub lends the whole trail, and the cache follows it to its end. The records of a page share one walk, so the time stays linear. Beyond 64 records, a trail ends at 128 KB, so that the answer arrives while the phone is waiting. The last of a longer one can be read only near a hub.

**Cost.** Up to 128 KB more in such an answer.

**Test.** `a_lone_phone_reads_the_last_of_a_long_trail`, in `crates/replica/src/client/past_tests.rs`.
