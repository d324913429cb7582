# A prompt `release` freed no text

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. A small phone released each record as soon as it was custodied, and was full after seven.

**Cause.** The release dropped the text and made the record a lease. The write then left the outbox, and put its text back where no share of the disk counted it.

**Fix.** A text leaves the outbox for the cache only if the record is still the phone's own. A phone that already has such texts drops them when a write needs the room.

**Test.** `a_text_that_is_released_while_its_write_is_in_the_outbox_does_not_come_back` in `crates/replica/src/member/releases.rs`.
