# A lone phone cannot read the last of over 65 sightings, each about the one before

Status: open

**How it showed.** An independent test of phones' caches read the last of 70, and left.

**Cause.** Subjects are followed 64 deep, and [a trail that is cut short is never shown](long-trail-hides-the-subject.md).

**Fix.** None was built. Every record of a page walks its own trail, so with no limit a page would take quadratic time. The walks must first share their work.

**Test.** The expected failure `known_bug_a_lone_phone_reads_the_last_of_a_long_trail` in `crates/replica/src/client/past_tests.rs`.
