# A guest whom a sheet called deceased was exported as alive

Status: fixed

**How it showed.** The totals counted him as found. It was found by an independent test of the clients.

**Cause.** The import checked him out, and kept the status only as a note.

**Fix.** A guest's entry reads that note, so rosters that were imported earlier are right too.

**Test.** `a_guest_whom_a_sheet_calls_deceased_or_injured_is_not_given_as_well` in `crates/lab/tests/desk/latest.rs`.
