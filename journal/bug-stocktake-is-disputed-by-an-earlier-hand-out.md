# A stocktake can be disputed by a hand-out that came before it

Status: open, not tried

**How it showed.** Water was handed out, a stocktake was saved later, somebody edited the supply's notes, and the file was
imported. Both counts stood, with a remark. It was found by an independent test of the fixes to the desk.

**Cause.** A record does not date its amounts, so the last one is taken to be as late as the record's latest update. That has
applied to undated sheets since [they go by their files' times](bug-sheet-from-before-the-upgrade.md).

**Fix.** None. Dating amounts changes the stored form of every record. We kept the rule, since the other mistake erases a
hand-out, and this one loses nothing.

**Test.** `known_bug_a_stocktake_is_not_disputed_by_an_earlier_hand_out_when_another_field_has_changed_since` in
`crates/lab/tests/desk/sheets.rs`.
