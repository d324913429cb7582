# A full drive still failed the desk's pages and backups

Status: fixed

**How it showed.** A second tester filled a drive after [the first fix](full-drive-stops-reads.md). The API answered, but the desk's search, its record pages and `drive fill` failed.

**Cause.** Three new kinds of request had been added meanwhile, and were taken for writes. Filling a drive sealed the log and signed a receipt, which both write.

**Fix.** The list of requests that only read has no default, so a new one must be placed. A read-only device loads each loose entry as a slice of its own, and signs nothing. If the desk's staff or standing searches have changed since the last backup, `drive fill` copies every record, and then says that it left those out.

**Test.** `a_device_whose_drive_is_full_can_be_backed_up` and `a_full_drive_fails_only_writes_even_after_a_restart` in `crates/cli/tests/cli/store.rs`.
