# A carrier drops copies in transit before they are custodied

Status: open, tried

**How it showed.** A review compared [copies in transit](../transit.md) with the promise that no device evicts an update unless custody is confirmed elsewhere, and that none is dropped for its age.

**Cause.** A slice or a parcel in transit was dropped when anything else needed its room, after four unconfirmed sends, or after seven days. Nothing asked whether it was custodied, and the checker did not see these copies.

**Fix.** Such a copy is now pinned until receipts show that three other devices have it, one of them a shelter. The checker judges every drop from transit.

One case is left, in a fleet with fewer than three shelters. There, a carrier that needs the room drops a copy that a shelter has, even if no third device does. It never does so for age.
Two shelters and a small drone have no three other devices, so the promises on eviction and on convergence cannot both hold: the drone would fill and never carry again. We keep convergence.
We tried pinning these copies too. In `full-drone-serves-full-phones-and-one-shelter`, with disks of 8 MB, the shelter's edits then never reach the camp.
A drop leaves a write on no fewer disks than refusing to carry it would have, since the devices that it came from keep their copies until it is custodied.

**Test.** `crates/replica/src/sync/transit/eviction_tests.rs`, in which `known_bug_among_few_shelters_a_parcel_stays_until_three_other_devices_have_it` is expected to fail.
