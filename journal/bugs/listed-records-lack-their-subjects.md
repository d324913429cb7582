# A lone phone cannot read sightings that it has just listed

Status: fixed

**How it showed.** An independent test of phones' caches listed 500 sightings and left. 106 were unavailable.

**Cause.** An answer brought only 64 KB of subjects, and a lease cannot be shown without its subject.

**Fix.** A page counts its subjects in its length, and brings them all. A search still stops bringing subjects after 64 KB, with its best hits first.

**Cost.** Pages of records that have subjects are shorter.

**Test.** `a_lone_phone_reads_all_that_it_has_listed_with_its_subjects` in `crates/replica/src/client/past_tests.rs`.
