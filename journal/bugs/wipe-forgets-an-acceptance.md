# After a wipe, an accepted draft made a second record, and a warning went

Status: fixed

**How it showed.** An independent test in Chromium found it. An answer was lost, staff accepted the draft, and the laptop was wiped. The phone sent it again as new, or dropped "Too late to delete".

**Cause.** A phone called a draft a repeat only if it had had a receipt, and took its warning from the latest receipt.

**Fix.** Any version that has been sent before is called a repeat, so its card is compared with the records. The warning stays. A card now also has that notice after an ordinary failed attempt.

**Test.** `a_wipe_neither_doubles_an_accepted_draft_nor_takes_back_a_warning` in `crates/lab/tests/desk/visitors_drafts.rs`.
