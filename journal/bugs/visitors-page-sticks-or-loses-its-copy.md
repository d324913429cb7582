# The visitors' page stuck on a large draft, and lost its offline copy

Status: fixed

**How it showed.** An independent tester, a model, found that a draft of over 16 KB was sent for ever and held up later ones, that a reload while the laptop was locked left the page unable to open out of range, and that an age of 150 or a future day was refused only at the shelter.

**Cause.** The script took a 413 for no answer. The locked page replaced the browser's cached copy. The script checked an age's form, but not its value.

**Fix.** A 413 returns the draft to its writer, and points at its longest input. A locked device serves the visitors' page, which has nothing from its store, and still refuses drafts. The script checks ages in any script's digits, and checks days unless the phone's clock is behind the shelter's.

**Cost.** None.

**Test.** The last three tests in `crates/lab/tests/desk/visitors_drafts.rs`.
