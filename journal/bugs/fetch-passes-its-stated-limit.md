# A fetch seemed to bring a subject that is larger than its stated limit

Status: fixed

**How it showed.** A test of [the refusal of large subjects](sighting-with-a-large-subject-is-never-fetched.md) expected a truck of 1 MB to refuse a sighting about a roster of over 200 KB. The truck showed it whole.

**Cause.** The test was wrong. The limit is on summaries, and the roster's values are 50 characters long, which makes them texts. Its summaries took 129,422 bytes, and an eighth of that disk is 131,072.

Our first guess was that there are two limits, since a report may take a third of its asker's disk. So we left records of over an eighth out of every report that is taken in. That changed no outcome, and was undone.

**Fix.** The test now measures both records, and goes on to larger rosters.

**Test.** `a_sighting_whose_subject_is_over_the_stated_size_is_refused`.
