# A shelter that could start no thread stopped when a truck came

Status: fixed

**How it showed.** Its user had reached the limit of processes. It was found by an independent test of the links, on real processes.

**Cause.** `std::thread::spawn` panics if the system refuses. `enrol`, `import` and the ferry planner had the same mistake.

**Fix.** `spawn_or_run` and `in_parallel` do the work on the caller's thread instead. An import goes without its progress bar.

**Test.** `work_is_done_whether_or_not_a_thread_can_start` in `crates/platform/src/threads.rs`.
