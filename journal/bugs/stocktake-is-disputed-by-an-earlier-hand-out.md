# A stocktake was disputed by a hand-out that came before it

Status: fixed

**How it showed.** Water was handed out, a stocktake was saved later, somebody edited the supply's notes, and the file was imported. Both counts stood, with a remark. It was found by an independent test of the fixes to the desk.

**Cause.** A record does not date its amounts, so the last one was taken to be as late as the record's latest update.

**Fix.** A shelter's log has every amount with its time. Before an import keeps such a count beside a row's, it reads the log for the supply's last amount. It believes the log only if that has as many updates to the supply as the record does. No stored form changes. [A phone cannot do this](stocktake-on-a-phone-is-needlessly-disputed.md).

**Cost.** An import that has such a row reads the shelter's log once, in steps of 4,096 updates between which the device serves others.

**Test.** `a_stocktake_is_not_disputed_by_an_earlier_hand_out_when_another_field_has_changed_since` and `a_hand_out_between_two_stocktakes_disputes_only_the_first_though_both_are_imported_later` in `crates/lab/tests/desk/sheets.rs`, and the tests in `crates/replica/src/amounts.rs`.
