# An edit with no `seen` erases a text that has not arrived

Status: open, partly fixed

**How it showed.** It was what remained of [settling a dispute](settling-erases-an-unread-text.md). An API or command-line edit of a field replaced a long value whose body was still on its way, so nobody could have read it there.

**Cause.** With no `seen`, an edit replaced every value in the device's copy, and a summary is enough for that.

**Fix.** It leaves a text that is neither on the device nor at its hub, unless the device wrote it or has shown it since it started (`client/unread.rs`).

One case is left. An update names the updates that it replaces, and those lose their values in all of its fields. So an edit of a status and a text that were written together replaces both or neither.
We first left both, and 52 of the suite's hostile worlds broke `Concurrent`, because a status that had just been read stayed. Now both are replaced if the device has shown that record with the text pending, and neither otherwise. The command line refuses that edit. An API client should edit a pending field by itself. Naming replaced values by field would change the signed form of an update.

**Cost.** A phone that lacks the text asks its hub before such an edit, and waits up to 3 seconds. A text that is gone for good must be named in `seen`.

**Test.** The tests in `crates/replica/src/client/unread.rs`, of which `known_bug_an_edit_leaves_an_unread_text_though_it_replaces_the_status_that_came_with_it` is expected to fail. The command line's refusal has no test.
