# A bare name in a search is not counted as shown

Status: fixed

**How it showed.** An independent test of order on real processes had a crowded handheld hub list a name without its record. A shelter then showed a report about that sighting before the sighting, and the same phone's later search of all arrived records found nobody.

**Cause.** A search added only hits that had a summary to the device's past.

**Fix.** A bare hit adds the updates that wrote the name, if the device has a copy that says which. Otherwise it adds the whole view, since the index of names does not keep ids.

**Cost.** After such a hit, the next write waits for all that the hub had, which is more than was shown. Naming the update would take a new format for the index of names.

**Test.** `a_write_depends_on_a_bare_name_that_a_search_has_shown` in `crates/replica/src/client/past_tests.rs`.
