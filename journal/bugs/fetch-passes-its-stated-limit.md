# A fetch can bring a subject that is larger than its stated limit

Status: open

**How it showed.** A test of [the refusal of large subjects](sighting-with-a-large-subject-is-never-fetched.md) expected a truck of 1 MB to refuse a sighting about a roster of over 200 KB. The truck showed it whole. That test was replaced with one in the simulator, and the twentieth review had it put back.

**Cause.** It has not been traced. Nothing is lost or wrong in that test, and the fetch ends.

**Test.** `known_bug_a_sighting_whose_subject_is_over_the_stated_size_is_refused` in `crates/replica/src/bodies/fetch_tests.rs` is expected to fail.
