# A small phone that is its own hub was never told that its writes were lasting

Status: fixed

**How it showed.** `hostile --districts --from 23 --seeds 1` broke `Running` once [addenda](../addenda.md) and the changes to overloaded hubs came together. Seven writes of one phone were still called *custodied* at the end, though three shelters had them.

**Cause.** The phone's log took a segment in which a shelter had placed those writes again, and later dropped it. When receipts for those positions came, the phone's hub told its member that the writes were settled, and forgot them. The member could no longer find the positions in the log, and had no second device's word for them, so it ignored its own hub's evidence.

**Fix.** A hub names only positions that its log or a second device has confirmed. When it sends evidence to its own member, it now records those positions as confirmed in the outbox.

**A wrong fix.** We first had the member accept any position while it was its own hub. That failed `a_false_place_that_the_log_never_has_marks_nothing`, which gives false evidence to a lone phone.

**Test.** District worlds 23 and 135, in `worlds_that_once_stranded_a_write_at_a_border_heal` and `worlds_that_once_stalled_behind_a_small_phone_or_a_lost_bundle_heal`.
