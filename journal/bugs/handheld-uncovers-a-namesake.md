# A handheld uncovered a withheld person by editing her sighting

Status: fixed

**How it showed.** A phone set the sex of an unlinked sighting to male, and the kiosk gave its place. It was found by an
independent attempt to break the fixes.

**Cause.** Only the marked entry's age and sex had to come from its create or from a shelter.

**Fix.** Age and sex tell two entries apart only if both entries' are trusted.

**Cost.** A guest whom a phone checked in is hidden with a marked namesake of any age, until a shelter says "Not them".

**Test.** `nothing_that_a_handheld_writes_lifts_a_mark_or_hides_a_report` in `crates/lab/tests/desk/protecting.rs`.
