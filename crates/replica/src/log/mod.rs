//! The parts of the log that need the index, the bodies or the gossip too.

pub(crate) mod forks;
pub(crate) mod indexed;
pub(crate) mod write_proofs;

pub(crate) use floodline_log::*;
