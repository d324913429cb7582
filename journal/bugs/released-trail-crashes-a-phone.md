# Releasing a long trail crashes a phone at every start

Status: fixed

**How it showed.** A phone logged 2,500 sightings, each about the one before, and released them oldest first while out of range. Back in its camp it overflowed its stack at each of three starts. An independent tester, a model, found it on real processes.

**Cause.** `release` called itself for each subject, and read every kept record at each level. The stored release was replayed before any commit, so the next start did the same.

**Fix.** A record that goes puts its subject in a stored queue. A step takes 32 releases from that queue or from those that awaited a refresh, and commits. What each kept record is about is read once and remembered, and giving up a record no longer walks its whole trail.
A phone that 0.3.0 had left crashing was upgraded on real processes. It started, let go of the trail, and had its next write custodied.

**Cost.** About 60 bytes of memory for each kept record, from a device's first release on. The last records of a long trail go some milliseconds after the reply.

**Test.** `a_long_trail_is_released_a_few_records_at_a_time_and_across_restarts` in `crates/replica/src/member/releases.rs`.
