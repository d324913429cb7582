# An export from an old disk gave somebody who had since been protected

Status: fixed

**How it showed.** A search said "catching up", but the export gave the older record. It was found by an independent
test of the desk.

**Cause.** The command sent no session token to the desk.

**Fix.** It sends the token, and keeps the one that the export ends with.

**Test.** `imports_and_exports_keep_the_session_so_an_old_disk_is_noticed` in `crates/lab/tests/desk/sheets.rs`.
