# A man who was known to be dead was offered as "In a shelter"

Status: fixed

**How it showed.** An unnamed body had been confirmed as his. It was found by an independent test of casework at the desk.

**Cause.** The page worked this out by itself, from one entry.

**Fix.** `other_news` adds the person's latest news wherever one entry is shown alone.

**Test.** `a_match_is_offered_with_the_death_that_is_known_of_it` in `crates/lab/tests/desk/latest.rs`.
