# A person whose expiry another shelter has lifted loses her notes

Status: open, not tried

**How it showed.** A PFIF feed had a person with no expiry, and a note that she was alive. While two shelters were apart, one imported a version in which she had expired, and the other a later one with no expiry. After they met, both kiosks said "Missing", and the export lacked the note. It was found by an independent test of the clients.

**Cause.** Since [the later version decides](superseded-version-hides-the-missing.md), the person is shown again, where she used to be hidden altogether. But her note has a copy of the expiry from the first shelter. The second wrote none, so nothing shows that the copy has been superseded.

**Fix.** None has been tried, for lack of time. A note with an inherited expiry should take it from its person. Importing the later version again after the shelters have met brings the note back.

**Test.** `known_bug_a_person_whose_expiry_another_shelter_has_lifted_keeps_her_notes` in `crates/lab/tests/desk/pfif.rs` is expected to fail.
