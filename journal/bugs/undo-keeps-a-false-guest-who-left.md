# A guest whom a thief had checked in and out survived the undo

Status: fixed

**How it showed.** An independent test of the operator's tools found such a stay shown to a family as a strong match, with no flag. Repeating a complete undo also listed a nameless stay as one to correct by hand.

**Cause.** The undo left a field alone if all its values were removals, though a check-out keeps the details that it removed. It also took its own nameless value for a copy of the thief's details.

**Fix.** A void check-out that has a thief's details is replaced like any other void value. The undo's own interim value inherits nothing from the values that it replaces.

**Cost and limits.** Two more edits for each such guest.

**Test.** `a_guest_whom_a_thief_checked_in_and_out_leaves_no_stay_and_nothing_to_correct` in `crates/replica/src/membership/undoing/departures.rs`.
