# `revoke --undo-since` ignores a time's offset

Status: fixed

**How it showed.** An independent test of the operator's tools gave a time that ended in `.550815+05:30`. The command exited 0, and left a thief's edit in place.

**Cause.** The parser took every time for UTC.

**Fix.** The offset counts, and a time with none is local, as it is in a sheet.

**Cost.** A script that gives a UTC time with no `Z` must add one.

**Test.** `a_times_offset_counts` in `crates/cli/src/rulings.rs`.
