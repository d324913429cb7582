# A change to a draft that 0.2.0 accepted is not called late

Status: open

**How it showed.** An independent test in Chromium found it. An answer was lost, staff accepted the draft, and the shelter was upgraded. The visitor then added "do not disclose". Neither the phone nor the card said that an unmarked version was on record.

**Cause.** 0.2.0 kept only a hash of all the words of an accepted item, which a changed draft does not give.

**Fix.** None has been tried. Accepting the marked card hides the earlier record too.

**Test.** `known_bug_a_change_to_an_item_that_was_accepted_before_versions_is_late` in `crates/desk/src/tray/tests.rs`.
