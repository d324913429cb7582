# An import hid the importer's own sighting

Status: fixed

**How it showed.** In an independent test of round trips, one fleet linked a sighting to a report. The other fleet had logged later news of that sighting's person, which then vanished, and she was missing again. The expiry of an imported person likewise hid a sighting that had been confirmed for a local report.

**Cause.** The export withdraws the person that a linked sighting used to be, and every answer to an expired entry was hidden with it.

**Fix.** The withdrawal names the person that it was merged into, and the importer links the two. The withdrawn entries are hidden but still join what is linked to them. Staff's own sightings outlast such a withdrawal or a retraction, and outlast any expiry if they are confirmed for a report or a guest that has not expired.

**Test.** `a_verdict_at_the_source_keeps_the_importers_own_news_with_its_person` in `crates/lab/tests/desk/pfif.rs`. `a_sighting_that_is_confirmed_for_a_report_outlasts_the_entry_that_it_answered` in `crates/lab/tests/desk/telling.rs`.
