# After heavy damage, a new session's write does not depend on what the device had shown

Status: open, tried

**How it showed.** An independent test destroyed a phone's cut or its write cursor, wherever its name appeared in the store, and went on in a new session. Another camp showed the phone's next sighting before an edit that the phone had shown.
Its stocktake of 50, of a supply whose hand-outs it had forgotten, ended as a dispute between 74 and 24. Such a stocktake [is now refused](repaired-laptop-takes-a-hand-out-twice.md).

**Cause.** A repair that empties the cache starts the device's past afresh, as a lost disk does. Only an earlier session's token carries it over.

**Fix.** In part. Those rows are [kept twice](damaged-state-hides-own-writes.md), so it now takes the loss of both copies, or of the cache's journal. The phone itself [shows nothing older](repaired-phone-shows-an-older-version-at-another-camp.md) meanwhile.
Once it has again the updates that the repair noted, its later writes depend on those, as they would have without the damage.
The writes that it makes before then could be made to depend on what the repair notes, where that is known. We tried that. It made the test below pass, but a repaired phone that had written then failed to end its wait at its shelter. We did not pursue it: if the same damage took the last copy of any of it, every later report would be held back, and a new session is how a person gets out of that.

**Test.** `once_a_repaired_phone_has_caught_up_its_writes_depend_on_what_it_showed_before` passes. `known_bug_a_new_sessions_write_after_a_repair_depends_on_what_was_shown_before` in `crates/replica/src/salvage/rollback.rs` is expected to fail.
