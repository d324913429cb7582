# A phone that is under half full takes no third copy

Status: fixed

**How it showed.** Hostile worlds 90007808, 90041759, 98014080 and 98019529 broke `ThreeDisks`. Each has a phone of about 1 MB or less that writes much while its camp lacks the past of those writes.

**Cause.** The phone set aside the room that its own writes would take in its cache, which is about as much again as they take in its outbox.

**Fix.** Where three shelters or trucks can take copies back, a phone lends the room of its waiting writes, all but a tenth of its disk. Elsewhere it lends whatever its cache can do without, and refuses own writes once those that wait would take 38% of the disk in its cache. So a phone that is under half full always has room for a third copy (`budget.rs`).

**Test.** `mended/room-set-aside-takes-no-third-copy.story`, `mended/room-set-aside-with-nobody-to-relieve-it.story` and `phones_with_many_waiting_writes_take_third_copies`, in `crates/lab/tests`, and the unit tests of `budget.rs`.
