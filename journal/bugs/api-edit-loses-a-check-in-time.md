# An API client's edit lost a guest's check-in time

Status: fixed

**How it showed.** The project's own tests found that after a change of bed, the kiosk said that the guest had just arrived.

**Cause.** The time is that of the guest's first value. Only the desk and the command line noted it before they replaced that value.

**First attempt.** The device added `of/GUEST/since` to the edit. Clients then read a field that none had written, which the hostile worlds forbid, so we withdrew it.

**Fix.** If an edit leaves a guest a like name, the device adds [a note that is no field to clients](api-edits-mix-accounts.md). A view gives it as the value's `since`.

**Cost.** Such an edit has one more short field. Its bytes were not measured.

**Test.** `a_guest_keeps_their_check_in_time_when_an_api_client_changes_their_bed` in `crates/lab/tests/desk/seen.rs`.
