# A full phone takes and evicts the same bundles for ever

Status: fixed

**How it showed.** In a scenario with phones of 3 MB, one phone took and evicted 306,000 empty bundles in two simulated minutes, all of them repeats.

**Cause.** Admission asked only whether a bundle would fit, and an empty one nearly always does. Eviction asked whether it was safe elsewhere, and dropped it. The phone then asked for offers afresh, because it had put others off.

**Fix.** Both ask one function, `spare_bundles` in `storage/eviction.rs`. A vehicle, or a phone that is full, declines a bundle that it would evict, of any size.

**Why not every phone.** The first version applied to every phone, and `what_a_handheld_keeps_about_the_fleet_levels_off` failed. That test allows about 7,000 bytes of growth between weeks 5 to 6 and weeks 9 to 10.

| who declines | growth in bytes |
| --- | --- |
| Nobody | 5,853 |
| Every device, on three builds | 7,003, 7,441 and 8,317 |
| Any device that is full | 7,674 |
| Phones only | 6,511 |
| Vehicles and full phones (chosen) | 6,027 |

We did not find a mechanism that links the two, and unrelated changes moved the figure by over 1,000 bytes. So the choice may be luck, and the test is close to its limit. The growth itself is [an open bug](vectors-grow-with-restarts.md).

**Test.** `a_device_declines_a_bundle_that_it_would_evict`.
