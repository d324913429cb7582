# A carrier drops copies in transit before they are custodied

Status: open

**How it showed.** A review compared [copies in transit](../transit.md) with the promise that no device evicts an update unless custody is confirmed elsewhere, and that none is dropped for its age.

**Cause.** A slice or a parcel in transit is dropped when anything else needs its room, when a parcel that is worth more comes, after four unconfirmed sends, or after seven days. Nothing asks whether it is custodied.
The checker does not count these copies as held, so it does not see them go.

**Effect.** No receipt or mark rests on such a copy, and the device that it came from keeps a pledged one. An update can be lost this way only if it is not custodied and all its pledged holders are lost. Before there was transit, the carrier would have refused it.

**Fix.** A write with no place is now kept until it has one, since it may have no other copy than its writer's. Keeping slices and parcels too would let a small vehicle fill for good again, which transit was built to prevent.

**Test.** `known_bug_a_full_carrier_refuses_a_new_parcel_instead_of_dropping_an_undelivered_one` and `known_bug_a_parcel_in_transit_is_not_dropped_for_its_age`, in `crates/replica/src/transit/eviction_tests.rs`, are expected to fail.
