//! Tests of the lower layers that need whole devices.

mod advice;
mod coverage;
mod deltas;
pub(crate) mod golden;
mod headlines;
mod leads;
mod outlines;
mod signed_pasts;
mod sums;
mod waits;
mod work;
mod writer_proofs;
