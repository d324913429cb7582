# Any vehicle ends a wiped laptop's wait, though its old receipt names more

Status: fixed

**How it showed.** Reading `crates/replica/src/repair/catch_up.rs` showed it. A wiped laptop heard of its own receipt from a peer that lacked an edit, and then showed the record without that edit.

**Cause.** A receipt can name positions that were on the lost disk alone, so the laptop gave up on all that the devices in range could not supply.

**Fix.** `crates/replica/src/repair/remembered.rs` keeps the part that was on another disk: what another device numbered, gave a receipt for, or was seen to have. The laptop waits for that part as it does after a repair, and its new writes depend on it.
It stops by itself once every such device has sent all that it can or has been declared lost, unless one of its new writes depends on that part. It can then show an older version, as before.

**Attempts.** At first only a person could end this wait. A laptop then waited for good in a test that wipes every holder, for updates that it had never shown.

**Cost.** The laptop withholds its earlier records for longer, which can be days if the only holder is a distant vehicle. If that holder has been destroyed, somebody must declare it lost or run `floodline carry-on`. Once its camp has given all that it has, the laptop tells others' new records from earlier ones by their writers' clocks, as a repaired one does. The wait takes one more row.

**Test.** `a_peer_that_lacks_what_a_wiped_laptops_receipt_names_does_not_end_its_wait`, and the others in `crates/replica/src/repair/remembered_tests.rs`.
