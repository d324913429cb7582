# One interrupted `fill` made a drive look damaged for good

Status: fixed

**How it showed.** After a `fill` was killed at its rename, every `take` restored everything and then exited 1. The bug came with the exclusive names, and was never released. An independent attempt to break the new drive code found it.

**Cause.** A number was claimed with an empty box, which could not be told from a damaged one.

**Fix.** The number is claimed with the box's list, which is written last. An empty list with no box means that nothing was stored.

**Test.** `a_fill_that_stopped_after_claiming_a_number_leaves_no_damage` in `crates/cli/src/drive/boxes.rs`.
