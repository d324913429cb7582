# A stocktake with `seen` and `version` swallowed a later hand-out

Status: fixed

**How it showed.** A client read 100, a hand-out of 30 arrived, and the client set 98 from its read. The count was a plain 98. It
was found by an independent test of the clients.

**Cause.** An amount leaves a count's `by` as it was, so `seen` still named it.

**Fix.** If the edit's `version` is not the present one, a count that amounts have changed stays beside the new one. Where there
are only amounts, the edit is refused.
So it is where the count's update also wrote another of the edit's fields, since an independent test of this fix found that field
left in a false dispute.

**Cost.** A version does not say which field changed, so a change to another field also makes such a stocktake a dispute.

**Test.** `a_stocktake_from_an_older_version_leaves_a_count_that_amounts_have_changed` in `crates/record/tests/records.rs`.
