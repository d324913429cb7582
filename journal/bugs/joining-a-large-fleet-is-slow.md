# Joining a fleet of 30,000 took seconds of a phone's time

Status: fixed

**How it showed.** An independent tester, a model, timed a join at 2.2 s.

**Cause.** The new folder's `fleet` file wrapped the fleet's password for every member, which is one key agreement each. Only a key file from 0.2.0 or earlier needs those, and a folder that has just joined has none.

**Fix.** A volunteer's folder is sealed with no wrapped passwords. A join took 2.4 to 3.2 s of the joiner's CPU before, and takes 56 to 64 ms, in release builds on a busy server. The rest is copying, decoding and sealing the fleet's 5 MB.

**Cost.** A damaged `fleet` file in a folder from 0.2.0 or earlier cannot be replaced with a newly joined volunteer's. One from a device that the coordinator enrolled will do.

**Test.** `a_code_admits_one_volunteer_once` in `crates/cli/tests/cli/enrolment.rs` compares the sizes of the two files.
