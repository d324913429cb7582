# A stream of editions can be used again after two lost disks

Status: open, tried

**How it showed.** It is a stated limit. If a publisher and its witness both lose their disks, and publish before either has caught up, each of their earlier streams has one chance in 131,072 of being used again. A device that has the old edition then never asks for the new one.

**Cause.** A stream's name has 51 bits to give. The publisher's alias takes 19 and the witness's tag 15, which leaves 17 random ones.

**An attempt that failed.** A stream was named after its witness's alias, with 32 random bits, and a receiver tried each publisher of the district against the signature. The test below then passed, but 7 of 53 nearby tests broke.
`Membership::signer_of` reads the publisher from the name, so foreign news lost its source, and a shelter could no longer name a publisher that had forked. One of the seven, in which a record's holders no longer fetched a foreign edit, was not traced.
The attempt was withdrawn. It may still work if logs store each stream's publisher and send it with their cuts. That changes a stored row and a message, and there was no time for it.

**Test.** `known_bug_a_publisher_and_a_witness_that_have_lost_their_disks_begin_a_new_stream` in `crates/replica/src/editions/tests.rs` is expected to fail.
