# Joined words raise no alert

Status: fixed

**How it showed.** A family waiting for Abdul Rahman is not told of Abdurrahman. It was found by the project's own tests.

**Cause.** The words change when they are joined.

**Fix.** Joining also gives the form in which the "l" of the Arabic article has changed to the next letter, and a search divides such a word again. The same name now ranks above names that share only a part of it. Other languages' changes are not modelled.

**Cost.** See [the other change to the index](thousands-of-strangers-hide-a-likely-match.md). The two were measured only together.

**Test.** `two_words_that_change_when_joined_raise_an_alert` and `a_name_with_a_changed_article_is_found_both_ways_among_many_who_have_its_words` in `crates/names/tests/linking.rs`.
