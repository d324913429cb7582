# An edit that a phone never showed can make a record that it just read unavailable

Status: open

**How it showed.** We found it by reading, while tracing [another cause of that answer](record-just-read-becomes-unavailable.md). A phone reads a record, is sent a later edit to it, and moves to a handheld hub that has neither that edit nor a copy of the record. The phone then says "unavailable here".

**Cause.** The cache goes back to the hub's vector, and has only the merged copy, from which the edit cannot be taken out.

**Fix.** None has been tried. The phone would have to keep each recent lease as it last showed it, with the edits since. Refusing to go back would hold up all its other records instead.

**Test.** The expected failure `known_bug_a_hub_that_lacks_unshown_news_ends_no_recent_lease`, in `crates/replica/src/client/past_tests.rs`.
