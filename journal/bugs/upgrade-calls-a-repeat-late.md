# After an upgrade, an unchanged draft was called late, and blocked its phone

Status: fixed

**How it showed.** An independent test in Chromium found it. Staff accepted an item that 0.2.0 had received. The phone's old page was answered `late`, which it does not know, and sent nothing more.

**Cause.** The ledger had empty words for such an item, which differed from any.

**Fix.** A request that had arrived before is a repeat. One that numbers no version is never answered `late`, though its card still warns staff.

**Test.** `a_repeat_of_an_item_from_before_versions_is_not_late_once_it_is_accepted` in `crates/desk/src/tray/tests.rs`.
