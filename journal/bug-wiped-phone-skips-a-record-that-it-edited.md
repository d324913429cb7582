# A wiped phone does not take back a record that it only edited, if its hub's log has skipped the edit

Status: open, not tried

**How it showed.** An independent test of the core suspected it by reading, and a story confirmed it. A small phone edits another device's record, loses its disk, and is then served only by passing vehicles. Days later it has the records that it created, but answers "unavailable here" for the one that it edited. The shelters have the edit, so nothing is lost.

**Cause.** A handheld hub can list only the writes above its log's floor. For those below, it [asks the shelters for the records that have the same ids](bug-wiped-phone-skips-its-own-record.md). That finds creates, since a record's id is that of its create, but an edit's id names no record.

**Fix.** None has been tried. A shelter would have to say which records a range of writes was to, which needs a new kind of request that vehicles carry. The phone does ask each later hub again.

**Test.** `wiped-phone-skips-a-record-that-it-edited.story`, in `crates/lab/tests/stories/open`.
