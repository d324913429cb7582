# A repaired phone showed a new session an older count for a moment

Status: fixed

**How it showed.** In an independent test of the repairs, a phone beside its laptop read 100, as whole, for 0.4 seconds, after it had shown 70. Its old session was not shown that.

**Cause.** Damage took the write before the hand-out. The hand-out looked [stranded](stranded-write-hides-its-record.md) until the hub had brought that write back, and a stranded write was not waited for.

**Fix.** The lost write is part of [what the device must have again](repaired-keeper-shows-an-older-version.md) before it shows a record from before the repair.

**Test.** `a_phone_beside_its_hub_shows_no_older_count_while_it_gets_a_lost_write_back` in `crates/replica/src/salvage/wait/tests.rs`.
