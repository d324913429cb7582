# An import leaves out the namesake of a guest who has left

Status: fixed

**How it showed.** An independent test of the imports checked out a man with no age, and imported a sheet that had been saved before then. Its row for a woman of the same name, in another bed, was left out by name as his.

**Cause.** A row is now compared with what a departed guest was last known as, so that nobody is checked in again. That comparison ignores the sex.

**First attempt.** None yet. We kept that comparison, since a row that is left out is named, and a false check-in was silent.

**Cost.** None.

**Fix.** [Imports no longer guess](../imports-that-do-not-guess.md). A row of another sex is another person. A row that could be the guest who left is asked about, and `--namesakes new` checks it in.

**Test.** `a_guest_who_has_left_is_checked_in_again_only_at_a_persons_word`, in `crates/lab/tests/desk/imports.rs`.
