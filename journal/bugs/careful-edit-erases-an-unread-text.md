# A careful edit erases a text that nobody read

Status: fixed

**How it showed.** A report was filed with a text, and somebody changed its status. A phone showed it with the text pending. Its client set the status and the text, with the `by` of each value that it had read as `seen`. The first text was replaced everywhere. An independent tester, a model, found it on real processes, with two smaller faults:

- An edit of only a pending text, with no `seen`, left that text and replied `spared: {}`.
- On a supply that a phone had never shown, an edit that unset a remark counted as a stocktake, and so replaced another device's place.

**Cause.** The device took an update in `seen` to be named for its text unless it had a short value in one of the edit's own fields. Here it was named for the report's `name`. The reply listed only the exceptions that the update itself records. And every unset field of a supply was taken for a count.

**Fix.** An edit of several fields spares any text that the device does not remember showing. Only an edit of that one field, which names the update, replaces it unread. A guest's long value keeps the earlier rule, because its name is in the summary and a check-out writes two fields.
The reply lists every text that was left. An unset field makes a stocktake only if it holds a number or has had amounts.

An independent tester, a model, then found that an edit of a text and an amount counted as an edit of the text alone. An amount now counts as a second field, which `an_edit_that_also_adds_an_amount_leaves_an_unread_text` checks.

**Cost.** An update in `spared` is no longer always in `replaced` too.

**Test.** `an_unread_text_is_replaced_only_by_an_edit_of_that_field_alone_that_names_it`, `an_edit_with_no_seen_leaves_a_text_that_has_not_arrived` and `unsetting_a_remark_on_a_supply_that_was_never_shown_is_no_stocktake` in `crates/replica/src/client/unread.rs`.
