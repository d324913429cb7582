# A damaged device on a full drive could not be told to carry on

Status: fixed

**How it showed.** In an independent test of [the fix for older versions](repaired-keeper-shows-an-older-version.md), which caused it, a laptop with a damaged log and a full drive answered "catching up" for every record, and refused `carry-on`.

**Cause.** Such a device takes in nothing from its neighbours, and `carry-on` was refused as a write.

**Fix.** It takes `carry-on` in memory, and `status` says that it needs room to catch up.

**Cost.** Until one or the other, it shows no earlier record. It must be told again after a restart.

**Test.** `a_device_that_has_no_room_for_its_repair_can_be_told_to_carry_on` in `crates/cli/tests/cli/store.rs`.
