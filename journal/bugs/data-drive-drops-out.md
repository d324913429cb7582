# A device made a new store beneath an unmounted drive

Status: fixed

**How it showed.** An independent test of the operator's tasks failed a card and unmounted it. The running shelter made an empty store in the bare folder, and acknowledged 11 writes into it.

**Cause.** After a failure the device opened its folder by name, and an absent store was made afresh.

**Fix.** A device that has had a store never makes another. It refuses requests, saying that the store has gone, until the store is back.

**Test.** `no_store_is_made_beneath_a_drive_that_has_gone` in `crates/cli/tests/cli/store.rs`.
