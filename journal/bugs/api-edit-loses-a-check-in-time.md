# An API client's edit loses a guest's check-in time

Status: open

**How it showed.** After a change of bed, the kiosk says that the guest has just arrived.

**Cause.** The time is that of the guest's first value. Only the desk and the command line note it before they replace that value.

**First attempt.** The device added `of/GUEST/since` to any edit that left the guest a like name. The test below then passed, but the hostile worlds broke the rule that a disk holds only what a client wrote, so we withdrew it.

**Left to try.** The merge could keep the first stamp in a note, as it keeps departed guests. That needs a migration, and a rule for a field that is used again for somebody else.

**Test.** `known_bug_a_guest_keeps_their_check_in_time_when_an_api_client_changes_their_bed` in `crates/lab/tests/desk/seen.rs`.
