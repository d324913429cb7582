//! The disk: typed rows, the space budget, eviction and migrations.

pub(crate) mod eviction;
pub(crate) mod log_holes;
pub(crate) mod log_reset;
pub(crate) mod migrations;
pub(crate) mod stored_write;

pub(crate) use floodline_context::{budget, rows, trailing};
