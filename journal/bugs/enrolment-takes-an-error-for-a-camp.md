# Enrolment took an error for a camp

Status: fixed

**How it showed.** A phone was enrolled in "#N/A". It was found by an independent test of imported files.

**Cause and fix.** See [placeholder-becomes-a-middle-name.md](placeholder-becomes-a-middle-name.md).

**Test.** `no_device_is_enrolled_in_a_camp_that_is_an_error_or_a_placeholder` in `crates/lab/tests/desk/misread.rs`.
