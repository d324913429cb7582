# A phone's search times out behind its camp's summaries

Status: open

**How it showed.** It was a documented limit, with a story but no file here.

**Cause.** By the story, a laptop's summaries come faster than its camp's radio carries them, and a keeper's search waits behind them.

**Test.** The story `search-times-out-behind-summaries`, in `crates/lab/tests/stories/open`, is expected to fail.
