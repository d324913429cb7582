# A handheld hub takes back a record that was just read

Status: fixed

**How it showed.** An independent test of order on real processes read a record at a shelter, and walked to a camp with no laptop. Two minutes later the record was unavailable.

**Cause.** The cache had news that the phone had never shown, so the hub took it back to its own vector, and ended every lease that it could not copy.

**Fix.** The hub first sends its high-water marks, and the updates that those leases missed. The phone keeps each copy that has no update beyond those marks (`member/going_back.rs`). A lease that the unshown news has changed still ends.

**Cost.** A new message, of up to 1 MB, when a hub would end leases.

**Test.** `a_hub_that_lacks_unshown_news_ends_no_recent_lease` in `crates/replica/src/client/past_tests.rs`.
