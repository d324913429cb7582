# A modified carrier can have a write shown without its past

Status: open, tried

**How it showed.** An independent test with a modified truck among plain processes. The truck blanked the dependencies of a held-back correction. A shelter showed the correction at once, and kept the replaced value beside it when that came, so shelters differed for good.

**Cause.** A writer signs its update, but not the dependencies that travel with it (`Handed`, in `crates/replica/src/log/entry.rs`).

**Fix.** The updates that an edit replaces are signed, so a hub now waits for those whatever it is told. That ends the difference between shelters. A write can still be shown before other records that it depends on, and before amounts that a stocktake absorbed.
Signing the rest was not built. Hubs shorten a long past and rebuild one from a blocked slice, and older outboxes and drives have no such signature, so unsigned pasts would have to be accepted anyway. Nor would it stop a modified vehicle, which is a hub and can place a write itself.

We also tried having a hub wait for the record that a sighting is about, which is signed too. The stories of mended bugs and 2,000 hostile worlds passed, but we left it out. A writer also says that it has seen that record
when it only may have, as after a lost disk, so an honest sighting could be held back for a record that never comes. A modified vehicle would lose nothing by it, since it can place the write itself.

A signature on the past, or on its hash, cannot close this by itself. A segment has no room for pasts, so the carrier leaves that signature out and places the write in its own stream, as `known_bug_a_carrier_cannot_place_a_write_itself_before_another_record_that_it_depends_on`
in `crates/replica/src/membership/theft_tests.rs` shows. Every log would have to check each update's past, so every summary would have to carry it, at about 8 bytes for each writer that its device had shown. That has not been built.

**Test.** `a_carrier_cannot_have_an_edit_placed_before_the_value_that_it_replaces` fails without the fix. `known_bug_a_carrier_cannot_have_a_write_placed_before_another_record_that_it_depends_on` is expected to fail. Both are in `crates/replica/src/hub/unshown.rs`.
