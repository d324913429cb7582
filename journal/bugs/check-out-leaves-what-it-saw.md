# A check-out left standing the value that it named as seen

Status: fixed

**How it showed.** A phone found two guests of a long roster, went out of range and checked both out. One stayed on the roster. It
was found by an independent test of the API and the command line.

**Cause.** Ids in `seen` counted only if the phone's copy had their values, and it kept only its last, abridged copy.

**Fix.** Ids that the copy lacks are replaced if they are certainly in the device's past. Any other id is ignored, and the reply
leaves it out of `replaced`: an edit must be applied after all that it replaces, and waiting for a mistyped id would hold back all
the device's later writes.

**Test.** `an_edit_replaces_a_value_that_was_shown_though_the_device_has_no_copy_of_it` in `crates/lab/tests/lab/requests.rs`.
