# Strangers hid a name that agrees but begins otherwise

Status: fixed

**How it showed.** It was a documented limit, which a new test confirmed. Behind 1,500 others with the surname, a search for Steven missed Esteban, Begum missed Khatun, and Catherine missed K. The desk could miss an alert, and the kiosk a dead namesake.

**Cause.** Comparing names relates such words, and the vocabulary did not offer them to the shortlist. [An earlier fix](thousands-of-strangers-hide-a-likely-match.md) covered only words with one beginning.

**Fix.** The vocabulary also offers courtesy names, and initials with the same sound. A search that runs out of reads makes a second shortlist, from those of the 4,096 words with the nearest consonants that agree with its own.
Offering the words that the lexicon relates did not help, so we withdrew that.

**Cost and limits.** Such a search is slower. Neither that nor the recall on the sets of names was measured again. In a much larger vocabulary, a word that agrees may not be among the nearest.

**Test.** `a_name_that_agrees_is_found_behind_strangers_who_share_its_other_word` in `crates/names/tests/finding.rs`.
