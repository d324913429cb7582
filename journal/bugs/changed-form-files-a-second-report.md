# A form that was changed and sent again filed a second report

Status: fixed

**How it showed.** An independent test of the families' pages found it. An answer was lost, and staff added a contact before they sent the form again.

**Cause.** A form's retry key includes its words, so that going back to it for the next person makes a new record.

**Fix.** The desk remembers the records of its last 60 forms. If one comes again with a like name, it asks whether to correct that record or to save another.

**Cost.** One more small write for each report or sighting, which was not timed.

**Test.** `a_form_that_is_sent_again_with_a_change_asks_whether_it_corrects_its_record` in `crates/lab/tests/desk/second_looks.rs`.
