# An older file put a withdrawn person back on the kiosk

Status: fixed

**How it showed.** It happened if the withdrawal was imported first, or the older file had a further note. It was found
by an independent test of the clients.

**Cause.** A withdrawal of somebody unknown was forgotten, and a note took its expiry from the file and not from the
stored person.

**Fix.** Such a withdrawal is stored, with no name. A note takes after the stored person.

**Cost.** One small record for each such withdrawal.

**Test.** `a_withdrawn_person_stays_hidden_in_whichever_order_the_files_come` in `crates/lab/tests/desk/pfif.rs`.
