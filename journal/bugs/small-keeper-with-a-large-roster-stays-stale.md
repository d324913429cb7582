# A small keeper with a large roster stays stale beside its laptop

Status: open

**How it showed.** An independent tester, a model, gave a phone of 4 MB a roster of 5,000 guests. While it was away, the laptop made one small edit of that roster and 1,300 bulky sightings. Back as the only keeper, the phone filled with their summaries, and still lacked the edit after 330 seconds. Its replies said that it was outdated. Release 0.3.0 does the same.

**Cause.** This comes from reading. `crates/replica/src/member/headroom.rs` wants room to rewrite a row of over an eighth of the disk. Carried summaries take that room, and `can_take` does not win it back. It may be the cause of [a full phone that misses one small edit](full-phone-misses-one-small-edit.md) too.

**What is left.** All of it, and no fix has been tried.

**Test.** There is none yet.
