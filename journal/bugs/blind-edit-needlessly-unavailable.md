# A blind edit to a new record can read as unavailable when it could be partial

Status: fixed

The horizon that this entry describes has since been [deleted](../edits-with-no-copy.md), and "unavailable here" is the promised answer.

**How it showed.** It is what was left of [the lone edit that was shown as a version](blind-edit-shown-as-version.md), and a review of the checker pointed it out. A phone shows something and has no hub 5 seconds later. It then edits a record that is newer than that, and answers "unavailable here" with its edits listed.

**Cause.** The phone asked its hub which records existed only after it had shown something, and an id says nothing of time.

**Fix.** A hub, or a vehicle that rescues a pocket, sends that horizon ahead of anything that the phone could show of others' writes. The phone keeps the latest, and a copy from when it last showed something new.
The checker's exception (`judging/exceptions.rs`) no longer allows for the gap. It now also applies after a lost disk, and to a record that was shown long ago, both of which it used to pass unjudged, and a fault on another device no longer starts its 2 minutes again.
It is still [wider than the promise](blind-edit-exception-is-wider.md), since it covers vehicles as well as handhelds. [One case](blind-edit-to-a-wiped-devices-record.md) still breaks it.

**Cost.** About 4 bytes for each device that has written since, with each such answer or refresh. Phones whose records others edit now pay that even when nobody is reading.

**Test.** The story `blind-edit-after-leaving-at-once` in `crates/lab/tests/stories/mended`. As first written it could never have passed, since it read the record before the lab's person had edited it, so it now waits for the edit. In that form it fails without the fix.
`leaving_at_once_does_not_excuse_a_blind_edit_to_a_newer_record` in `crates/check/tests/judge.rs` holds the checker.
