# After a revocation, a new laptop needed the fleet's key at every take

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. Each later take without the key exited with 1 and closed the kiosk, though the laptop had all that was in the locked boxes.

**Cause.** The device did not remember which boxes it had taken.

**Fix.** The store notes the boxes that only the fleet's key opened, once their drive has been taken whole. A wipe, an older disk or a repair forgets them. A second tester found that this also skipped the desk of a laptop that was declared lost afterwards. A box whose desk was left now counts as taken only until another laptop of the camp is lost. Having the filler add those boxes again was rejected, since it would copy the whole store for each new device.

**Cost.** One row for each such box.

**Test.** `a_new_laptop_needs_the_fleets_key_only_once_for_a_drive` in `crates/cli/tests/cli/shared_drives.rs`.
