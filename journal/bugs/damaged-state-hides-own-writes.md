# Heavy damage can make a lone handheld hide its intact writes

Status: open, tried

**How it showed.** It is what remains of [a wider bug](damaged-cache-hides-own-writes.md). If damage that parity cannot undo takes a page of a handheld's cache journal, both copies of its cut or its write cursor, the store's byte counts, its newest commits, or a write that is in no intact log, the handheld shows its own records only once it meets a hub. This matters only if it has shown something from others that is not in what is left of its own log.

**Cause.** Those rows say what the cache is as of, and what the device has shown and written since. Without them it cannot tell whether a cached record is the newest version that it has shown.

**Fix.** In part. The cut and the write cursor are now kept twice (`crates/replica/src/member/spares.rs`), so the loss of any rows of state alone no longer empties the cache.
Where a record is still "unavailable here", the answer has what the device's unsettled writes to it say, as `own_edits`.

No fix is possible for a record that another device has had. A phone that showed somebody's later edit of it and one that did not have the same disk after such damage, so showing the record would be [going back](repaired-keeper-shows-an-older-version.md) on one of them.
More copies only move the limit. A record that has never left the phone could be shown, but the phone's later writes would then have to wait for all that it depends on, which the same damage may have taken for good. We did not build that.

**Cost.** One more small row in each write's commit.

**Test.** `a_handheld_whose_state_is_damaged_shows_its_intact_writes` and `a_handheld_that_hides_an_intact_write_still_says_what_is_in_it` in `crates/replica/src/salvage/tests.rs` pass.
`known_bug_a_handheld_that_loses_its_state_and_the_copies_hides_its_intact_writes_until_it_meets_a_hub` is expected to fail.
