# A write that had been made was refused when it was sent again during an erasure

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. The reply said that nothing was written, so a client that believed it entered a guest and an amount twice.

**Cause.** The erasure's check came before the lookup of the retry key.

**Fix.** A write whose key has made one already skips that check, and gets its first answer.

**Test.** `a_write_that_was_made_before_an_erasure_is_answered_as_before_when_it_is_sent_again` in `crates/replica/src/erasure/tests.rs`.
