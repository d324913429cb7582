# A fetch could bring a subject that was larger than its stated limit

Status: fixed

**How it showed.** A test of [the refusal of large subjects](sighting-with-a-large-subject-is-never-fetched.md) expected a truck of 1 MB to refuse a sighting about a roster of over 200 KB. The truck showed it whole.

**Cause.** That test was wrong. The limit is on summaries, and the roster's values are 50 characters long, which makes them texts. Its summaries took 129,422 bytes, and an eighth of that disk is 131,072.
Larger rosters showed that the bug is real all the same: those of 132,376 and 138,170 bytes were shown, and one of 201,904 was refused. A report may take a third of its asker's disk, and was taken in whole if there was room. So the real limit was whatever the index happened to keep.

**Fix.** A fetched record of over an eighth of the disk is always left out of its report, and refused. A device that is taking back its own records still takes what fits.

**Cost.** On a disk of under 32 MB, a record that is just over the limit can no longer be fetched. Larger disks have the limit of 4 MiB.

**Test.** `a_sighting_whose_subject_is_over_the_stated_size_is_refused` now measures both records, and expects a refusal exactly when they are over the limit.
