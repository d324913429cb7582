# A phone counts its own amounts twice

Status: fixed

**How it showed.** In one recorded world on real processes, a phone showed 44 in a field to which it had added 1 only 31 times. It had restarted every few writes, and its hub was a full phone. An independent tester, a model, saw it once, and about 20 directed runs did not repeat it. So the cause below was read from the code and shown in a unit test, and is not proved to be that world's.

**Cause.** A handheld's log names only each device's eight latest writers. If it forgets one between placing a member's write and refreshing that member, the refresh has the write and its `heads` do not. The member then applied the write from the refresh, and again from its outbox.

**Fix.** A member adds to those heads each of its own writes that a named one follows.

**Cost.** One pass over the writes that the cache lacks, at each refresh.

**Test.** `a_phone_counts_its_amounts_once_though_its_hub_has_forgotten_their_writers` in `crates/replica/src/client/past_tests.rs`.
