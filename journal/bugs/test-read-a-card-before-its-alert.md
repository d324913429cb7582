# A test read a card before its alert was raised

Status: fixed

**How it showed.** `d3_a_death_after_the_search_has_ended_is_announced` failed once in CI, on a tree that had passed: the waiting page named the morgue, but the banner did not name the person.

**Cause.** The test took the page's words as proof that the standing search had run. But an open card shows a confirmed match as it is now, and the search that raises the alert runs a moment later, in the background. The alert was late, and not lost.

**Fix.** The test waits for the banner first, and then makes all the assertions that it made before.

**Test.** With a temporary pause of 300 ms after each step of the standing searches and of the inbox, and of 400 ms on each change that they or the totals hear of, this was the only one of 492 desk tests to fail. It passes with the fix under the same pauses.
