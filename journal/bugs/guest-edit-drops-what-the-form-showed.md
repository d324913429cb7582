# Saving a guest's form erased a bed that it showed

Status: fixed

**How it showed.** Another camp's edit arrived while the form was open, and the saved guest had no bed. It was found by
an independent test of the desk.

**Cause.** The change was built on the guest's first current value, and not on the one that the form showed.

**Fix.** The form carries the value that it showed. The change is built on that, and replaces only that.

**Test.** `saving_a_guests_form_keeps_what_it_showed_and_what_it_did_not` in `crates/lab/tests/desk/telling.rs`.
