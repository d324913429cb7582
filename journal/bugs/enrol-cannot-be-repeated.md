# A failed `enrol` used up names

Status: fixed

**How it showed.** When its drive filled half way, 20 of 40 devices had no folder, and could not be enrolled again. An independent test of the operator's commands found it.

**Cause.** The key recorded the devices before their folders were made, and their secrets were then lost.

**Fix.** Folders are made in a hidden folder first. The key is saved next, and the folders are moved into place last. A second run finishes or discards what it finds there.

**Test.** `an_enrolment_that_fails_half_way_can_be_repeated` in `crates/cli/tests/cli/keys.rs`.
