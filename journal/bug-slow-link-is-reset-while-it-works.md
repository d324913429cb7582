# A very slow link can be reset while a phone's writes are still arriving

Status: open, not tried

**How it showed.** In an independent check of the promises, a phone at 9,600 bit/s had delivered only 8 of 20 reports after 4 minutes. Other runs of the
same case, on this and earlier commits, finished in time. The phone keeps its writes.

**Cause.** The cause was traced in a slow run that passed. The phone's acknowledgement of a few bytes waited 25 seconds behind its own upload, and the laptop gives up
on unacknowledged bytes after 10. It reset the link, and the phone started again.

**Fix.** None yet. The laptop could keep a link for as long as bytes are arriving on it.

**Test.** `known_bug_a_link_outlasts_an_acknowledgement_that_queues_behind_a_slow_upload` in `crates/node/src/field/patience.rs` only compares the limit with that delay. No test plays the slow link.
