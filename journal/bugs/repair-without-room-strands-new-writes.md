# After a repair that had waited for room, a phone's new writes were held back

Status: fixed

**How it showed.** An independent test of [serving reads while a repair has no room](repair-without-room-serves-no-reads.md) damaged a lone phone's log on a full drive. Once the repair had finished, the phone's new writes were held back at its shelter for good.

**Cause.** The phone did not know what it had shown meanwhile, so its next write depended on every place in its view. The damage had taken one of those places.

**Fix.** With no hub it can have shown only its cache, so the write depends on the updates in that, by their ids. A phone that has lost both its state and part of its log does not keep its view.

**Test.** `writes_after_a_full_drive_depend_on_the_cached_updates_and_not_on_their_places` in `crates/replica/src/salvage/tests.rs`.
