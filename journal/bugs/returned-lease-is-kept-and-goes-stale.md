# A full phone kept a lease that it had returned, and never updated it again

Status: fixed

**How it showed.** An independent tester, a model, found it in a simulated run with no faults. A full phone showed a write beside an older count than that write depended on, and called the count whole.

**Cause.** To fit a refresh, the phone condensed a lease's edits into a copy. That did not fit either, so it returned every lease, and the hub stopped watching them. The second try still had the copy, and the cache keeps any copy in a refresh for good. The copies that a phone makes of lapsed leases could go the same way.

**Fix.** A refresh remembers which copies the member added itself. `Cache::drop_unwatched` takes out those, and every update, whose record is no longer kept, and no refresh enters the cache without it. After each step of a story or a hostile world, the simulator compares the device's cache with what its hub watches (`hub/watching.rs`). A migration has an upgraded device ask again for each record that it keeps for good, but for those that it created and nobody has edited, and for each lease that it has edited.

**Cost.** Those copies cross the camp's radio once. A device shows its stale copy until a hub has sent the new one.

**Test.** The story `mended/returned-lease-is-kept-and-goes-stale`, and `a_copy_that_went_stale_before_the_upgrade_is_replaced` in `storage/migrations/unwatched.rs`.
