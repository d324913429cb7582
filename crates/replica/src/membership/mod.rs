//! Making rulings about other devices, and undoing what a revoked device wrote.

#[cfg(test)]
mod camp_tests;
pub(crate) mod own_revocation;
pub(crate) mod rulings;
#[cfg(test)]
mod theft_tests;
pub(crate) mod undoing;

pub(crate) use floodline_membership::*;
