# Joined words raise no alert

Status: open

**How it showed.** A family waiting for Abdul Rahman is not told of Abdurrahman. It was found by the project's own tests.

**Cause.** The words change when they are joined.

**Fix.** None has been tried.

**Test.** `known_bug_two_words_that_change_when_joined_raise_an_alert` in `crates/names/tests/linking.rs`.
