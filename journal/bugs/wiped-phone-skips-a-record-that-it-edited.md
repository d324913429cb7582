# A wiped phone did not take back a record that it only edited, if its hub's log had skipped the edit

Status: fixed

**How it showed.** An independent test of the core suspected it by reading, and a story confirmed it. A small phone edits another device's record, loses its disk, and is then served only by passing vehicles. Days later it has the records that it created, but answers "unavailable here" for the one that it edited. The shelters have the edit, so nothing is lost.

**Cause.** A handheld hub can list only the writes above its log's floor. For those below, it [asks the shelters for the records that have the same ids](wiped-phone-skips-its-own-record.md). That finds creates, since a record's id is that of its create, but an edit's id names no record. Two more gaps showed while fixing it: the hub asked about only the latest 256 writes, and told no member but itself of the answer.

**Fix.** A shelter that is asked for an edit's id answers with the record that the edit is to. The hub asks about all of the gap, the latest first and 256 writes at each contact, and names the records to the member as they come (`crates/replica/src/hub/written.rs`).

**Cost.** A listing with a gap reads all of the handheld hub's index, and a shelter reads up to one slice for each edit that it is asked about. No message changes its encoding. An older shelter answers only for creates.

**Test.** The stories `wiped-phone-skips-a-record-that-it-edited`, `wiped-phone-takes-back-more-than-one-inquiry-holds` and `wiped-member-takes-back-an-edit-from-its-hubs-gap` in `crates/lab/tests/stories/mended`. All three fail at `98ac347`.
