# Correcting a form that was already saved dropped its date and its camp

Status: fixed

**How it showed.** An independent tester, a model, sent a dated slip again with another status, and said that it was a correction. It became "Seen just now", and outdated a later death. A corrected place lost its camp in the same way.

**Cause.** The correction wrote only the fields that had changed, and a new status or place inherits no date or camp. It also lost the list of the news that its writer had been shown.

**Fix.** A correction of a status or its date writes both, with that list. A correction of a place or its camp writes both. The values are the form's. `ShownAccount::complete` was not used, because it writes the record's present account again, and that may be a colleague's, which this form never showed.

**Cost.** Up to three more short fields in such a correction.

**Test.** The two tests named `a_corrected_form_…` in `crates/lab/tests/desk/unshown.rs`.
