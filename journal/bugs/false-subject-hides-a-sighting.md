# A sighting about a record that never arrives cannot be read without a laptop

Status: fixed

**How it showed.** An independent test of phones' caches listed 7,000 people on a 2 MB phone, and logged a sighting about a lost phone's report. A camp with no laptop could never read it. A wiped phone and a mistyped id did the same.

**Cause.** A phone that cannot tell whether it has shown a subject says that it has. Handheld hubs and caches then waited for that subject.

**Fix.** A log has the past of each write in it, so a subject that it has never heard of was not shown. The index gives an empty copy of that, which a cache keeps and follows like any other.

**Test.** `a_subject_that_no_log_has_hides_nothing` in `crates/replica/src/client/past_tests.rs`.
