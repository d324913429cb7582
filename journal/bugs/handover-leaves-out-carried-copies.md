# A truck with no disk space did not hand on a last copy

Status: fixed

**How it showed.** In an independent test of custody, a truck whose drive had filled gave a shelter its log, but not a lost phone's sighting that it had in transit.

**Cause.** The handover listed only the log, the hold, the outbox and the waiting writes. It also missed second copies, fetched texts and a repair's orphans.

**Fix.** It orders whatever [the inventory](drive-leaves-out-carried-copies.md) lists, in `sync/handover_queue.rs`.

**Cost.** The handover's offers changed on the wire.

**Test.** `a_device_on_a_full_drive_hands_over_every_kind_of_copy` in `crates/replica/src/inventory/tests.rs`.
