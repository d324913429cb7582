# A phone that is under half full takes no third copy

Status: open, tried

**How it showed.** Hostile worlds 90007808, 90041759, 98014080 and 98019529 broke `ThreeDisks`. Each has a phone of about 1 MB or less that writes much while its camp lacks the past of those writes.

**Cause.** The phone set aside the room that its own writes would take in its cache, which is about as much again as they take in its outbox.

**Fix.** Writes that have no place cannot enter the cache yet, so meanwhile the phone lends their room, all but a tenth of its disk (`leaving_for_others`, in `room.rs`). All four worlds keep every promise.
It lends nothing in a fleet with fewer than three shelters and vehicles, so the bug remains there. It could never let go of such a copy, and its cache would then be stale for good. Where the third is a drone, it [lends only what its cache can do without](two-untraced-older-copies.md).

**Cost.** Once its writes have places, a phone that has lent room may show nothing newer until a vehicle has taken those copies on.

**Test.** `mended/room-set-aside-takes-no-third-copy.story` and `phones_with_many_waiting_writes_take_third_copies` fail without the fix, and `mended/lent-room-comes-back.story` follows the phone to the end.
`open/room-set-aside-with-nobody-to-relieve-it.story` is expected to fail. All are in `crates/lab/tests`.
