//! How a device makes its receipts, and keeps copies of its neighbours' writes.

pub(crate) mod anchor;
pub(crate) mod copies;
#[cfg(test)]
mod lowered_bar_tests;
pub(crate) mod volumes;

pub(crate) use floodline_custody::*;
