//! Erasing a person. `clerk` makes the rulings, and `screen` keeps erased entries out of every reply and every write.
//! Both ask `kin` which entries are that person's. `witness` decides when this device may make an erasure final.
//! Once an erasure is final, `disk` keeps them out of every row that is stored, and `sweep` stores the older rows again.

mod clerk;
#[cfg(test)]
mod destruction_tests;
mod disk;
mod kin;
#[cfg(test)]
mod kin_tests;
mod owners;
mod screen;
mod sweep;
#[cfg(test)]
mod tests;
mod witness;
#[cfg(test)]
mod witness_tests;

pub(crate) use self::clerk::Clerk;
pub(crate) use self::disk::ErasingDisk;
pub(crate) use self::owners::check_one_owner;
pub(crate) use self::screen::Screen;
pub(crate) use self::sweep::{Holders, Sweep};
pub(crate) use self::witness::{Knowledge, Witness};
