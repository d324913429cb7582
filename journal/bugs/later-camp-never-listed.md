# A camp that was added later was missing from status and from searches

Status: fixed

**How it showed.** A report from a new camp had arrived, and the camp was not among those whose news was listed. It was found by
an independent test of the operator's tools.

**Cause.** The list was that of the camps at this device's enrolment.

**Fix.** It also has the camp of every certificate that has arrived since. Such a camp is listed by its number.

**Test.** `a_camp_that_was_added_later_is_listed` in `crates/cli/tests/cli/edits.rs`.
