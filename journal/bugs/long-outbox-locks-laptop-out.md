# A long outbox locked a second laptop out of its camp

Status: fixed

**How it showed.** An independent test of replication, on real processes, found it. With 66,000 writes that were not yet
lasting, the laptop was dropped at every join.

**Cause.** It named them all in one message, which was over the limit on a message.

**Fix.** It names at most 65,536 at a time, in messages of 8,192, those that have got least far first. It names the rest
at later tidyings. A hub that has no memory for more puts them off and keeps the link.

**Test.** `a_second_laptop_rejoins_with_a_very_long_outbox`, in `crates/lab/tests/lab/promises.rs`.
