# One large record makes a phone read-only

Status: fixed

**How it showed.** An independent test of small phones checked 9,400 guests in to a roster that a 1 MB phone had made. Every write then got `disk_full`, and so did `release`.

**Cause.** The cache counted only a row's growth, but a commit needs the old row and the new one at once.

**Fix.** A refresh that rewrites a row of over an eighth of the disk needs room for both, and is folded in at once. A release that has no room to turn the row into a lease deletes it.

**Cost.** One record can take only about half of a phone's free room.

**Test.** `a_record_grows_only_while_there_is_room_to_rewrite_it` in `crates/replica/src/member/headroom.rs`.
