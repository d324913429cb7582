# "Pedro & Ana Ruiz" was given to whoever searched for the marked Ana Ruiz

Status: open, partly fixed

**How it showed.** An independent tester, a model, marked Ana Ruiz, and logged sightings of "Pedro & Ana Ruiz" and "Ana Ruiz's husband". The kiosk, the web and the export gave their places.

**Cause.** A marked name inside another name counted only if it left two more words. With one more, the entry was a namesake with a second surname, whom a sex or an age frees.

**Fix.** A sign, a number or a possessive counts as a word, since no single name has one. We weighed never freeing a name with one more word. That would hide every "Ana Ruiz Lopez" of any age from her family, so "Ana Ruiz husband", with no sign, still counts as a namesake, as does "Pedro, Ana Ruiz", and docs/families.md says so.

**Test.** `a_longer_form_of_a_name_leaves_no_words_to_spare` in `crates/desk/src/mentions.rs`.
