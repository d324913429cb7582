# An archive lacked a guest whose erasure was undone while it was written

Status: fixed

**How it showed.** Every command succeeded, the last key was destroyed, and the archive had no trace of her. It was found by an independent tester, a model.

**Cause.** The roster had been written without her. It came again in the feed, and was dropped as a repeat. The log of erasures was read last, and said "undone".

**Fix.** `archive write` reads the erasures before and after the records, and writes nothing if they differ. It also refuses, and names the record, if the feed hides one that no erasure lists.

**What it cost.** The command must be repeated if staff rule on an erasure meanwhile.

**Test.** `no_archive_is_written_if_an_erasure_is_undone_meanwhile` in `crates/cli/tests/cli/ending.rs`.
