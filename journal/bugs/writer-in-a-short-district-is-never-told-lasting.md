# A small phone that is its own hub is never told that its writes are lasting

Status: open, tried

**How it showed.** `hostile --districts --from 23 --seeds 1` broke `Running` once [addenda](../addenda.md) and the changes to overloaded hubs came together. Seven writes of one phone were still called *custodied* at the end, though three shelters had them.

**Cause.** The phone's log took a segment in which a shelter had placed those writes again, and later dropped it. When receipts for those positions came, the phone's hub told its member that the writes were settled, and forgot them. The member could no longer find the positions in the log, and had no second device's word for them, so it ignored its own hub's evidence.

**Tried.** We let a device accept the positions that its own hub names, since a hub names only those that its log or a second device has confirmed. That mends world 23, and came with addenda.
It fails `a_false_place_that_the_log_never_has_marks_nothing`, which gives false evidence to a lone phone. The hub should instead pass its confirmation on with the evidence.

**Test.** None on this tree. With addenda, `worlds_that_once_stranded_a_write_at_a_border_heal` shows it. World 135 then has the same symptom even with that change, and has not been traced.
