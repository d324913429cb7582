# A device whose capacity was below what it held failed every request

Status: fixed

**How it showed.** Independent tests lowered `capacity`. The device started, and then failed even reads.

**Cause.** Nothing compared the capacity with the store's length.

**Fix.** It refuses to start, and says what capacity it needs. If the store fits but cannot commit, [it answers reads](full-drive-stops-reads.md).

**Test.** `a_capacity_below_what_the_store_holds_is_refused` in `crates/cli/tests/cli/store.rs`.
