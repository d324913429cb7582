//! The disk: typed rows, the space budget, eviction and migrations.

pub(crate) mod budget;
pub(crate) mod eviction;
pub(crate) mod log_holes;
pub(crate) mod log_reset;
pub(crate) mod migrations;
pub(crate) mod rows;
pub(crate) mod trailing;
