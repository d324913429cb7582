# The desk's feed missed a write whose sync had failed

Status: fixed

**How it showed.** A family was not told of a sighting that the laptop showed, and the totals lacked a hand-out. It was found by an independent test of faults of the operating system.

**Cause.** The write had reached the file, and the reopened store showed it. Nothing told the followers of the feed.

**Fix.** Whenever a replica is dropped, the feed says that changes may have been missed, and each follower reads everything again.

**Cost.** Each failure of the disk costs a recount of the totals, a run of every search, and a reading of every summary for messages. This was not measured.

**Test.** `a_read_waits_for_the_repair_of_new_damage_but_not_of_damage_that_keeps_coming_back` in `crates/node/src/device.rs`.
