# A fetch was lost if its phone restarted and had another hub

Status: fixed

**How it showed.** A phone fetched a record while it was alone, restarted, and rejoined its camp. The record never came. It was found by looking for the
fault of [the search that went with its hub](sent-out-search-goes-with-its-hub.md) in fetches.

**Cause.** A phone repeated its last 32 fetches to each new hub, but kept them only in memory.

**Fix.** It keeps about 250 on its disk, until each has been read whole or 14 days have passed.

**Cost.** A disk write when a record is first sent for, and one when it is read whole.

**Test.** The story `sent-for-and-restarted` in `crates/lab/tests/stories/mended`. `sent-for-again` shows that a fetch which is made again gets a new term.
