# A retracted death came back from an older file, and a renamed person kept the old name

Status: fixed

**How it showed.** An independent test of the fixes to imports loaded a file that retracted a death and then an older file, and the death was listed.
When a file corrected a person's name, the kiosk went on answering the old name with that person's place.

**Cause.** A retraction of a note that had never been imported left nothing behind. A note copies its person's name, age and sex, but only a new
expiry was passed on to it.

**Fix.** A retraction is stored as a hidden note, whose version outranks the older file's and that of a twin at another shelter. A person's name, age
and sex pass to each imported note that has the old value.

**Cost.** One record for each such retraction, and one write for each note of a person who changes.

**Test.** `a_retracted_note_stays_hidden_when_an_older_file_comes_after_it` and
`a_note_follows_its_persons_name_and_age_unless_a_volunteer_has_corrected_it` in crates/lab/tests/desk/pfif.rs.
