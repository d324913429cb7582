# An edit with no `seen` erases a text that has not arrived

Status: fixed

**How it showed.** It was what remained of [settling a dispute](settling-erases-an-unread-text.md). An API or command-line edit of a field replaced a long value whose body was still on its way, so nobody could have read it there.

**Cause.** With no `seen`, an edit replaced every value in the device's copy, and a summary is enough for that.

**Fix.** It leaves a text that is neither on the device nor at its hub, unless the device wrote it or has shown it since it started (`client/unread.rs`).

An update names whole updates as replaced, so an edit of a status and a text that were written together could only replace both or neither. Leaving both broke `Concurrent` in 52 of the suite's hostile worlds, because a status that had just been read stayed. Refusing the edit would break P59.

Such an edit now lists, in a device note, the values that it leaves in each field (`crates/record/src/spared.rs`). A note is an ordinary change, so the signed form, the coder's model and the meaning of stored updates are as they were. Two updates, one for each field, would have needed no new meaning, but a write would no longer be atomic.
The same goes for an edit whose `seen` names the update for the status's sake, if the device has shown the text only as pending. The reply gives the exceptions as `spared`, and the checker holds the device to them.

**Cost.** A phone that lacks the text asks its hub before such an edit, and waits up to 3 seconds. A text that is gone for good must be named in `seen`, in an edit of that field alone. An earlier program would ignore the note, so the wire version is 18 and the store's format is 15.

**Test.** The tests in `crates/replica/src/client/unread.rs` and `crates/record/src/spared.rs`.
