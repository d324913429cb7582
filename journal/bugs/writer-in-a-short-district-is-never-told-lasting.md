# A small phone that was its own hub was never told that its writes were lasting

Status: fixed

**How it showed.** `hostile --districts --from 23 --seeds 1` broke `Running` once [addenda](../attempts/addenda.md) and the changes to overloaded hubs came together. Seven writes of one phone were still called *custodied* at the end, though three shelters had them.

**Cause.** The phone's log took a segment in which a shelter had placed those writes again, and later dropped it. When receipts for those positions came, the phone's hub told its member that the writes were settled, and forgot them. The member could no longer find the positions in the log, and had no second device's word for them, so it ignored its own hub's evidence.

**Fix.** A device accepts the positions that its own hub names, since a hub names only those that its log or a second device has confirmed.

**Test.** `worlds_that_once_stranded_a_write_at_a_border_heal` failed without the fix on a tree that had addenda. No test on this tree is known to fail without it. With addenda, world 135 shows the same symptom even with the fix, and has not been traced.
