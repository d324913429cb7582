# *Same person* silently left out a sighting that had been ruled out

Status: fixed

**How it showed.** An independent test of the families' pages found it. The card had two sightings, and the report gained one.

**Cause.** The button linked one entry, and the earlier *Not them* kept the other apart.

**Fix.** The desk names such entries, and asks whether to link them too.

**Test.** `linking_a_person_asks_about_a_sighting_of_theirs_that_was_ruled_out` in `crates/lab/tests/desk/second_looks.rs`.
