# A blind edit to a new record can read as unavailable when it could be partial

Status: open, tried

**How it showed.** It is what is left of [the lone edit that was shown as a version](bug-blind-edit-shown-as-version.md), and a review of the checker pointed it out. A phone shows something and has no hub 5 seconds later. It then edits a record that is newer than that, and answers "unavailable here" with its edits listed.

**Cause.** The phone has not learnt which records are newer than its past, and an id says nothing of time.

**Fix.** Only asking the hub afterwards was built, and it leaves this gap. Sending the answer with every refresh would close it, for about 4 bytes for each device in the fleet, to every phone after every pass. The checker allows just this gap (`judging/exceptions.rs`).

**Test.** The story `blind-edit-after-leaving-at-once` in `crates/lab/tests/stories/open`.
