# A stream of editions can be used again after two lost disks

Status: open

**How it showed.** It is a stated limit. If a publisher and its witness both lose their disks, and publish before either has caught up, each of their earlier streams has one chance in 131,072 of being used again. A device that has the old edition then never asks for the new one.

**Cause.** A stream's name has 51 bits to give. The publisher's alias takes 19 and the witness's tag 15, which leaves 17 random ones.

**Fix.** None has been tried, for lack of time.

**Test.** `known_bug_a_publisher_and_a_witness_that_have_lost_their_disks_begin_a_new_stream` in `crates/replica/src/editions/tests.rs` is expected to fail.
