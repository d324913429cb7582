# A write that has been written again stays saved on its writer

Status: open, not tried

**How it showed.** After many repairs, a phone listed seven writes as not yet custodied, though both shelters showed what they said. An independent test of the operator's commands found it.

**Cause.** The writes follow one that is lost, so they are held back, and the shelters show only their stand-ins. A receipt speaks of a place, and the originals never get one. Their writer keeps them, and counts them, for good.

**Fix.** None. A hub would have to tell the writer of each stand-in and its stage, which changes the protocol.

**Test.** `known_bug_a_writer_stops_waiting_for_what_has_been_written_again`, in `crates/replica/src/client/stranded.rs`, is expected to fail.
