# A burst on a crowded radio is late to its third disk when devices also fail

Status: open, not tried

**How it showed.** `hostile --crowded-radio --harm passing --from 21000 --seeds 400` broke `ThreeDisks` in 9 worlds at 0d8df1a. It breaks it in 19 at 98580e0. Five of the new seeds were played at other commits, and began to fail when members became repeaters.

**Cause.** An election takes seconds of a radio that has few to spare, and the new hub does not know who was passed what ([more](three-disks-in-two-minutes.md#what-is-still-so)). The new failures have not been traced.

**Test.** `known_bug_a_burst_on_a_slow_radio_is_late_when_devices_also_fail` in `crates/lab/tests/promises.rs`.
