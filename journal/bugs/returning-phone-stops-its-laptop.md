# One phone that returned after days stopped its laptop

Status: fixed

**How it showed.** An independent tester, a model, switched a phone off while its laptop gained 120,000 records of 30 short answers. When the phone came back, a write at the laptop waited for 41 s.

**Cause.** A hub decoded every segment that a cache lacked in one step, and chose between updates and copies only afterwards.

**Fix.** A hub [reads its log in steps](../long-jobs-in-steps.md), and a shelter answers a cache that is far behind from its index.

**What it cost.** A phone that is far behind is sent a copy of each of its records that has changed, where it was sent up to 8,192 updates. A copy of a long roster is larger than a few edits to it.

**Test.** [The story](../../crates/lab/tests/stories/mended/returning-phone-stops-its-laptop.story), and `a_laptop_answers_a_phone_that_is_far_behind_from_its_index` and `a_hub_reads_its_log_for_a_phone_one_segment_at_a_time` in `crates/replica/src/tests/work.rs`.
