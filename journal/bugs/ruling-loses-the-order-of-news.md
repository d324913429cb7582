# After a ruling, the desk could not tell which news was the latest

Status: fixed

**How it showed.** In an independent test of rulings, a phone corrected a report and then logged a sighting. After the ruling the kiosk said only "Ask at the desk".

**Cause.** An entry names the status that it follows by that update's id. The desk labelled a status that had been written again by whichever twin the view showed.

**Fix.** The desk labels it by its original.

**Test.** `a_status_that_was_written_again_has_its_originals_label` in `crates/desk/src/entry.rs`.
