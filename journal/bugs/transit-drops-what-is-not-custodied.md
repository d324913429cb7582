# A carrier drops copies in transit before they are custodied

Status: fixed

**How it showed.** A review compared [copies in transit](../transit.md) with the promise that no device evicts an update unless custody is confirmed elsewhere, and that none is dropped for its age.

**Cause.** A segment or a bundle in transit was dropped for room, after four unconfirmed sends, or after seven days. A first fix pinned such copies, but left an exception for fleets with fewer than three shelters, where one shelter was enough.
Pinning alone had been tried there, and had stalled a small drone. The memory relay also dropped bundles after four days or four sends.

**Fix.** Both now follow [the one rule for drops](../one-rule-for-drops.md), and phones count as holders.

**Cost.** A full carrier in a fleet that has no room for third copies stops carrying. That page has the rest.

**Test.** `among_few_shelters_a_bundle_stays_until_three_other_devices_have_it` and the others in `sync/transit/eviction_tests.rs`. `Eviction` has lost its excuse.
