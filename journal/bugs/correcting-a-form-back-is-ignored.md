# A form that was corrected back to its first wording changed nothing

Status: fixed

**How it showed.** An independent test of the desk found it. One form was sent as alive, as dead, and as alive again. The last was accepted, but the person stayed dead.

**Cause.** The desk did not remember corrections, so it took the first wording for a retry of the create.

**Fix.** Only the wording that was last saved to a record is a retry. A correction's retry key includes the update that it corrects.

**Cost.** See [the related fix](resent-form-erases-a-colleagues-edit.md).

**Test.** `a_form_can_be_corrected_back_to_any_earlier_wording` in `crates/lab/tests/desk/second_looks.rs`.
