# A full drone went on showing an old version of its crew's record

Status: fixed

**How it showed.** Hostile worlds 128010146, 128010229 and 128013024, with `--patchy`, broke `Identical`. A drone of half a megabyte has written to a record, and after 37 hours of passes shows it without another device's edit.

**Cause.** A vehicle is its own hub, so its pocket got only what its log did. A full drone takes no more slices, and unlike a handheld hub it may not read one without keeping it.

**Fix.** A vehicle that has had to refuse a peer's log asks that peer to refresh its pocket, as a handheld asks a vehicle. While it is full, its own log does not take the pocket back.

**Cost.** The peer reads the recent part of its log, at most once a minute. Only a full vehicle whose crew has written asks.

**Test.** The stories `full-drone-follows-its-own-record` and `full-drone-follows-what-it-edited` in `crates/lab/tests/stories/mended`.
