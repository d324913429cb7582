# A vehicle could not read a record that its crew had edited, though its log had it

Status: fixed

**How it showed.** Hostile worlds 128001021 and 128001410, with `--patchy`. A truck's crew edits somebody else's record, and later shows another device's write. The edited record is then "unavailable here", for as long as no shelter's report comes.

**Cause.** A vehicle is its own hub, and its index has only the records that its crew created.

**Fix.** It makes the copy from its log.

**Cost.** Such an edit makes the vehicle read up to 24 MB of its log. A record that is older than that still needs a shelter's report.

**Test.** The story `vehicle-edits-a-record-in-its-log` in `crates/lab/tests/stories/mended`.
