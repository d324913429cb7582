# A guest whom a thief made up stayed on a family's card after the undo

Status: fixed

**How it showed.** The card offered a nameless guest as a strong match, with no flag. An independent test of the fixes to undoing found it.

**Cause.** The undo leaves a past stay with an empty name, and nothing that had been offered ever left a card.

**Fix.** The desk hides such a stay as it does an expired entry. A card drops it, or announces the change if staff had confirmed it.

**Test.** `a_guest_whom_a_thief_made_up_leaves_the_card_when_that_is_undone` in `crates/lab/tests/desk/announcing.rs`.
