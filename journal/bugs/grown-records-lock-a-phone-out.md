# A phone whose records had grown was dropped at every join

Status: fixed

**How it showed.** Independent tests of links and of security found that a phone could never rejoin its camp once its rosters had grown by 120,000 guests, or another handheld had swollen its report.

**Cause.** Its refresh was one message, and longer than a link may queue.

**Fix.** A refresh or answer of over 1 MB goes in parts, which the member asks for one at a time (`hub/parts.rs`). It declines one that is longer than its disk, and its writes still flow. The story `refresh-longer-than-the-disk` shows that.

**Test.** The story `crates/lab/tests/stories/mended/swollen-record-comes-in-parts.story`, which fails at `0d8df1a`.
