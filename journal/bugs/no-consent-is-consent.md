# "No consent" was read as consent

Status: fixed

**How it showed.** An independent test of the clients ticked that column, and found the guest on the kiosk. A refusal in a second column of consent became a note.

**Cause.** "No" was a neutral word in those headings, for the sake of "yes/no". The column that fitted best won unasked.

**Fix.** Only the pair is neutral. A second filled column that may be one of consent or of refusal is asked about.

**Cost.** A file with "Consent date" beside "Consent" is asked about too.

**Attempt.** The first fix dropped every "no" from "No consent (yes/no)", which an independent test found.

**Test.** `a_refusal_of_consent_sets_the_mark_or_is_asked_about` in `crates/lab/tests/desk/doubtful_cells.rs`.
