# A correction from a resent form erased a colleague's edit

Status: fixed

**How it showed.** An independent test of the desk found it. A colleague at the same laptop changed a sighting to dead. The first form was then sent again with a new age, and the death was gone.

**Cause.** The correction wrote every field in which the form differed from the record, and replaced every value from the same device.

**Fix.** The desk remembers each update that a form made, with a fingerprint of each field. A correction writes only the fields that changed in the form, and replaces only the form's own updates.

**Cost.** A larger row for each form, and one more small write for each correction. Neither was measured. A list of forms without fingerprints is not read, so such a form makes a new entry if it is changed and sent again.

**Test.** `a_correction_from_a_resent_form_keeps_a_colleagues_edit` in `crates/lab/tests/desk/second_looks.rs`.
