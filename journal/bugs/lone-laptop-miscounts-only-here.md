# A lone laptop said that its writes were on other disks

Status: fixed

**How it showed.** An independent tester, a model, gave 5,000 sightings to a laptop that had never met another device. Three minutes later `only_here` was 68. After a restart, every role said 0 for about 30 seconds.

**Cause.** The status counted only the writes for which a hub had found no holder, and a shelter asks about six bulk writes every 30 seconds.

**Fix.** A write is only here from when it is made or read from the disk. That ends when another device takes it, names its position, or pledges it, or when the hub names another holder (`Backlog::is_only_here`, and `count_only_here` in `client/status.rs`). The position and the receipts are on the disk, so they count after a restart.

**Cost.** The count may now be too high for a short time, and never too low for want of asking. A second copy that a full neighbour keeps, or a write that a hub holds back, is not stored, so after a restart it counts as only here until the hub has answered.

**Test.** `a_write_is_only_here_until_another_disk_is_known_to_have_it_and_a_restart_changes_nothing` and `a_write_that_the_hub_has_taken_is_not_only_here_after_a_restart`, in `crates/replica/src/client/status.rs`.
