# A modified carrier can have a write shown without its past

Status: fixed

**How it showed.** An independent test with a modified truck among plain processes. The truck blanked the dependencies of a held-back correction. A shelter showed the correction at once, and kept the replaced value beside it when that came, so shelters differed for good.

**Cause.** A writer signed its update, but not the dependencies that travel with it (`Handed`, in `crates/replica/src/log/entry.rs`).

**Fix.** The write's one signature now covers its past too, so it cannot be left out (`crates/replica/src/log/signed_past.rs`). A past has [two names](../naming-the-past.md), and the writer signs a hash of each.
A hub takes the past from the signature alone. A segment spells out one name for each run of a writer's updates, and every log checks it, so a carrier gains nothing by placing the write itself.
The top bit of the signature, which Ed25519 leaves clear, says that a past follows. Rows, segments and drives of earlier releases therefore keep their bytes, and need no migration.

**Limits.** Writes that an earlier release signed still wait only for the updates that they replace. An edition has no writers' signatures, so other districts rely on its publisher's and its witness's checks.
A frontier is made of positions. The hub that gave a writer those can still [lie about them](hub-lies-to-its-camp.md), or [sign two histories](two-histories-split-the-shelters.md) for them, which is noticed.
A run is checked by its last frontier. A repaired device adds what damage took to the frontier of one write, and we have not tested that its later frontiers imply that too.

**Attempts that failed.** We tried having a hub wait for the record that a sighting is about. A writer also says that it has seen that record when it only may have, so an honest sighting could be held back for good.
A second signature on the past would not do, since a carrier could leave it out. Our first segments always named a past by its frontier if the hub met that. A phone's frontier can name every stream,
so the summaries of an ageing fleet grew by the day. A hub now goes by the ids where they are fewer.

**Cost.** About 22 bytes for each run in a segment, and 26 in each proof of a body. In one simulated run of `brook`, with 6,000 writes, summaries took 1.12 MB in place of 0.87.
A flooded update cost 39.0 bytes in place of 31.3, together with [signed reports](any-device-makes-up-passes.md). The first form cost 35.3, perhaps because each change from a frontier to ids ends a segment.
There is no further signature to make or check. With the first form the run took 17.9 seconds of CPU in place of 18.5, on a busy machine.

**Test.** `a_carrier_cannot_have_a_write_placed_before_another_record_that_it_depends_on` in `crates/replica/src/hub/unshown.rs` and `a_carrier_cannot_place_a_write_itself_before_another_record_that_it_depends_on`
in `crates/replica/src/membership/theft_tests.rs` were the expected failures. `crates/replica/src/log/signed_past_tests.rs` has altered pasts, restarts, backlogs and old rows.
