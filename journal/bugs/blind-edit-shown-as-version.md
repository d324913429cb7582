# A lone edit was shown as a version of its record

Status: fixed

The horizon that this entry describes has since been [deleted](../edits-with-no-copy.md): a lone edit is never shown as a version.

**How it showed.** An independent test on plain processes found that a phone which had shown a sighting, and then edited an older record with no copy and no hub, showed its own edit as a partial version. The sighting depended on three earlier updates to that record. A test under load saw the same.

**Cause.** The phone asked only whether it had shown that record itself, and not whether anything that it had shown depended on it. The checker excused this (`only_blind`).

**Fix.** The edits are a version only if the phone's past has nothing by another device, or the record is newer than that past. For the second, the phone asks its hub how far each device's writes had got, 5 seconds after it shows something new (`client/horizon.rs`). Otherwise it answers "unavailable here" and lists its edits. The checker's excuse is gone.

**Cost.** More blind edits read as "unavailable here" until a copy comes. The first question to each hub costs about 4 bytes for each device in the fleet, and later ones only the changes.

**Test.** The story `crates/lab/tests/stories/mended/blind-edit-is-no-version.story`, which fails at `0d8df1a`.
