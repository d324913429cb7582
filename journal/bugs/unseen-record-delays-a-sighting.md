# An edit with no `seen` makes later writes wait for a record that was never shown

Status: fixed

**How it showed.** An independent test of order on real processes edited a record without reading it, in range of a hub, and logged a sighting at another camp. That camp held the sighting back until the record came.

**Cause.** The phone fetches the record for the edit, and replaces its values. The edit depends on those, and each later write depends on the edit.

**Fix.** On a phone or a vehicle that has never shown the record, an edit with no `seen` and no `version` replaces only that device's own values (`client/unread.rs`). It did the same already with no hub in range.
Replacing the values without depending on them was rejected unbuilt, since a shelter would show the edit before what it replaced.

**Cost.** Such an edit leaves a dispute, so a program must read a record before it overwrites it on a phone. The command line does.
A stocktake still replaces the count and depends on it, or the earlier hand-outs would be taken off again. An edit of a record that the phone has shown still replaces its newer values, and depends on them.

**Test.** `an_edit_with_no_seen_does_not_depend_on_a_record_that_was_never_shown` in `crates/replica/src/client/past_tests.rs`, and `a_phone_replaces_only_its_own_values_until_it_has_shown_the_record`.
