# An edit with no `seen` makes later writes wait for a record that was never shown

Status: open

**How it showed.** An independent test of order on real processes edited a record without reading it, in range of a hub, and logged a sighting at another camp. That camp held the sighting back until the record came.

**Cause.** The phone fetches the record for the edit, and replaces its values. The edit depends on those, and each later write depends on the edit.

**Fix.** None was built. The edit could replace only what the phone has shown. But the API says that it replaces what the device has, so programs that rely on that would get a dispute from every such edit, and a stocktake would have the earlier hand-outs taken off again. That is worse than a delay. An edit with an empty `seen` replaces nothing.

**Test.** The expected failure `known_bug_an_edit_with_no_seen_does_not_depend_on_a_record_that_was_never_shown` in `crates/replica/src/client/past_tests.rs`.
