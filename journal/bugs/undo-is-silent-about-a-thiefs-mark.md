# Undoing a thief's edits did not mention the thief's "do not disclose"

Status: fixed

**How it showed.** In an independent test of the operator's tools, the mark went on hiding a sighting from every kiosk, and `revoke --undo-since` did not name it.

**Cause.** Only [a person may lift a mark](undo-lifts-a-mark.md), so the command skipped marks altogether.

**Fix.** It lists each of the thief's marks that is in force among the fields to correct by hand.

**Test.** `a_thiefs_mark_stays_and_is_listed` in `crates/replica/src/membership/undoing/mod.rs`.
