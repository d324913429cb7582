# Strangers hid a name that agrees but begins otherwise

Status: fixed

**How it showed.** It was a documented limit, which a new test confirmed. Behind 1,500 others with the surname, a search for Steven missed Esteban, Begum missed Khatun, and Catherine missed K. The desk could miss an alert, and the kiosk a dead namesake.

**Cause.** Comparing names relates such words, and the vocabulary did not offer them to the shortlist. [An earlier fix](thousands-of-strangers-hide-a-likely-match.md) covered only words with one beginning.

**Fix.** The vocabulary also offers the words that the lexicon relates by their sound, courtesy names, and initials with the same sound.

**Cost.** Each new word is looked up in the lexicon, also when the index is opened. That was not timed.

**Test.** `a_name_that_agrees_is_found_behind_strangers_who_share_its_other_word` in `crates/names/tests/finding.rs`.
