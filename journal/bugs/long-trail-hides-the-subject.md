# A phone showed a sighting and not the one that it was about

Status: fixed

**How it showed.** An independent test of plain use made ten sightings, each about the one before. Out of range, a phone showed the tenth and called the ninth unavailable.

**Cause.** Subjects were followed 8 deep from whichever record was asked for, so the tenth counted as complete and the ninth did not.

**Fix.** A trail that is cut short never counts as complete, so whatever a lone phone shows, it can show the subject of. Subjects are followed 64 deep.

**Test.** The story `long-trail-of-sightings` in `crates/lab/tests/stories/mended`.
