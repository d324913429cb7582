//! Getting a usable store out of a data folder, whatever has happened to it.

use std::path::Path;

use floodline_disk::{DiskError, Table};
use floodline_store::{OpenError, Rescued, Settings, Store};

/// What a repair keeps, most precious first. All else is rebuilt from it, or fetched again.
pub const IRREPLACEABLE: [Table; 7] =
    [Table::Outbox, Table::Retries, Table::Desk, Table::Waiting, Table::Loose, Table::Parcels, Table::Slices];

pub fn repair(folder: &Path, settings: Settings) -> Result<Rescued, OpenError> {
    floodline_store::repair(folder, settings, &IRREPLACEABLE, floodline_replica::salvage)
}

pub fn open(folder: &Path, settings: Settings) -> Result<Store, OpenError> {
    match Store::open(folder, settings) {
        Err(OpenError::Disk(failure @ DiskError::Damaged(_))) => reopen(folder, settings, &failure),
        opened => opened,
    }
}

/// A large store is not read through when it is opened, so damage that has been met must be repaired unasked.
pub fn reopen(folder: &Path, settings: Settings, failure: &DiskError) -> Result<Store, OpenError> {
    let DiskError::Damaged(damage) = failure else { return open(folder, settings) };
    tracing::error!(damage, "the store is damaged, and is being repaired");
    let Rescued { rows, gaps } = repair(folder, settings)?;
    tracing::warn!(rows, gaps, "the store is repaired; other holders will supply the rest");
    Store::open(folder, settings)
}
