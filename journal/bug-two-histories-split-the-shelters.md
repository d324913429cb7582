# A modified device that signs two histories splits the shelters for good

Status: open, not tried

**How it showed.** An independent test with a modified phone among plain processes. The phone signed two updates under one id, and gave them to different shelters. They then showed different values with the same version. As a hub, it gave one place to two writes, and an honest phone's sighting reached only one shelter.

**Cause.** A log takes an id or a place that it has for a repeat, and compares no contents. Version vectors hold only counts, so no contact notices the fork.

**Fix.** None was built. Noticing a fork needs each stream's hash in every vector. Merging one needs ids that depend on contents, which changes all that is stored and signed. An unmodified device draws a new random number for every run, so it does not fork even after a rollback.

**Test.** `known_bug_shelters_agree_though_a_device_signs_two_updates_under_one_id` in `crates/replica/src/hub/unshown.rs`.
