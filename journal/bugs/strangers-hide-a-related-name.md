# Strangers hid a name that agrees but begins otherwise

Status: fixed

**How it showed.** It was a documented limit, which a new test confirmed. Behind 1,500 others with the surname, a search for Steven missed Esteban, Begum missed Khatun, and Catherine missed K. The desk could miss an alert, and the kiosk a dead namesake.

**Cause.** Comparing names relates such words, and the vocabulary did not offer them to the shortlist. [An earlier fix](thousands-of-strangers-hide-a-likely-match.md) covered only words with one beginning.

**Fix.** The vocabulary also offers courtesy names, and initials with the same sound. A search that runs out of reads makes a second shortlist, from those of the 4,096 words with the nearest consonants that agree with its own.
Offering the words that the lexicon relates did not help, so we withdrew that.

**That was not enough.** Among 63,000 invented words, more than 4,096 had consonants nearer to Steven's than Esteban has, and the alert was missed again. Any fixed number has a vocabulary that beats it.
The second shortlist now comes from every word of the query's writing. The vocabulary keeps each word's sounds, so that most words cost one short table-driven distance, and no allocation.
We also considered reading every bearer of the query's other words. That grows with the records, 50,000 reads for a common surname, where the vocabulary grows much more slowly. It was not built.

**Cost and limits.** The table is for a search for Steven Okafor behind 1,500 Okafors, as the quickest of five, in a development build on a machine with a load of 20.

| invented words | 4,096 nearest | every word | every word, with the table of costs |
| --- | --- | --- | --- |
| 63,000 | 10.6 ms, missed | 14.7 ms, found | 13.7 ms, found |
| 500,000 | 25 ms, missed | 63 ms, found | 39 ms, found |

The second shortlist later came to cover every writing, since a loose transliteration was missed in the same way. The same test of sounds picks those words, so none has to be weighed. The recall on the public sets of names was not measured again.

**Tests.** `a_name_that_agrees_is_found_however_many_words_are_nearer`, `a_loose_transliteration_is_found_however_many_words_are_nearer` and `a_name_that_agrees_is_found_behind_strangers_who_share_its_other_word` in `crates/names/tests/finding.rs`.
