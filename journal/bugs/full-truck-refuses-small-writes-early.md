# A full truck refuses very small writes before they come to a sixteenth of its disk

Status: open, tried

**How it showed.** An independent test of a full truck of 700 KB saw writes of 106 bytes refused after 21,412 bytes at `ce75612`, where 43,750 are promised. The refusal is clear, and nothing is lost.

**Cause.** The promise counts the bytes that a client sends, and the disk is charged far more. The truck took 202 writes of 106 bytes. Each took about 240 bytes in the outbox with its signature, and had about 110 set aside in the cache. With the store's overhead, that used up the 18% of the disk that is kept for own writes.

**Fix.** None. Keeping the promise for writes this small would take about a third of every small disk, which a cut-off camp needs for third copies. We did not want to restate the promise in bytes on disk without a review.

**Cost.** None.

**Test.** `crates/lab/tests/stories/open/full-truck-refuses-small-writes-early.story` is expected to fail.
