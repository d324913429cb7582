# A mark on one twin guest did not cover the other's corrected name

Status: fixed

**How it showed.** It was a documented limit. An unlinked sighting under the corrected name stayed on the kiosk.

**Cause.** The device lists the names of every entry that is linked to a mark. No record links twin guests: only the desk knows them.

**Options.** Linking each imported guest to a key of their row in the index would add two index rows for every guest. It was not built.

**Fix.** `Screen` adds the names of the marked guests' twins, and of whatever is linked to those.

**Cost and limits.** Each screening makes one more request for links, and reads the rosters that have both a marked guest and a twin. A name that the twin had only between two corrections is not covered.

**Test.** `a_mark_on_one_twin_covers_the_name_that_the_other_has_been_given` in `crates/lab/tests/desk/unread.rs`.
