# `lost --restore` sent for only 256 texts, and said that it had sent for all

Status: fixed

**How it showed.** An independent test of the operator's tools lost 300 texts. After six repeats in 12 days, 44 earlier values had still not been put back.

**Cause.** The command asked only while the device had under 256 requests. A request for a text that is gone stays for 14 days, so the rest were never asked for, and never became overdue.

**Fix.** The command fills up to 768 of the 1,024 requests. If that is too few, texts that hide an earlier value go first, and overdue ones give up their room. It lists the rest as `queued`.

**Cost and limits.** Each further 768 texts take one more wait and repeat. The notice of a shelter's requests can be three times as long.

**Test.** `more_texts_than_can_be_sent_for_at_once_have_their_turns` in `crates/replica/src/membership/undoing/lost_texts.rs`.
