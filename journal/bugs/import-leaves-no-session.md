# A rollback after an import went unnoticed

Status: fixed

**How it showed.** A search on the older disk said that it covered every record. It was found by an independent test of
the clients.

**Cause.** The command kept no session token from an import.

**Fix.** An import's outcome has the token, and the command keeps it.

**Test.** `imports_and_exports_keep_the_session_so_an_old_disk_is_noticed` in `crates/lab/tests/desk/sheets.rs`.
