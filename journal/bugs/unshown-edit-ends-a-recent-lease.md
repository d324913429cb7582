# An edit that a phone never showed can make a record that it just read unavailable

Status: open, partly fixed

**How it showed.** We found it by reading, while tracing [another cause of that answer](record-just-read-becomes-unavailable.md). A phone reads a record, is sent a later edit to it, and moves to a handheld hub that has neither that edit nor a copy of the record. The phone then says "unavailable here".

**Cause.** The cache goes back to the hub's vector, and has only the merged copy, from which the edit cannot be taken out.

**Fix.** When the cache folds its journal into the records, it leaves there the edits that its latest leases have had since they were last shown, in up to a quarter of the journal. A hub takes a cache back only if it has all that the device has shown. So the phone leaves out the edits that the hub lacks, and keeps the lease.

**Cost.** The journal is folded up to a third more often. A lease still ends if its unshown edits do not fit in that quarter, which is 12 KB, or came as a copy, or are by a writer that the hub's log does not name.

**Test.** `a_hub_that_lacks_unshown_news_ends_no_recent_lease`, in `crates/replica/src/client/past_tests.rs`. `known_bug_a_hub_that_lacks_a_new_writers_unshown_edit_ends_no_recent_lease` is expected to fail.
