# A vehicle could decode 24 MB of its log in one step for one stale phone

Status: fixed

**How it showed.** An independent tester, a model, found it by reading.

**Cause.** A vehicle worked out a phone's refresh in the step in which the request came.

**Fix.** The vehicle sifts its log for the phone's records a few segments at a time, while it serves the camp's hub, and works the refresh out from what it has kept.

**Cost.** A reading that a pass cuts short begins again at the next, though it skips the segments that it has found to have nothing of those records. A subject that is in neither the phone's cache nor the vehicle's index is still made from the log in one step.

**Test.** `a_truck_reads_its_log_for_a_stale_phone_in_short_steps`, in `crates/replica/src/tests/work.rs`.
