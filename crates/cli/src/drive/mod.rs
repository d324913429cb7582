//! A USB drive as a carrier, and as a shelter's backup.
//!
//! It carries what a vehicle does, signed by whoever wrote it, and the device that takes it in checks it as it would
//! a vehicle's. It gives no receipts, so nothing is ever let go because a drive has it.

mod boxes;
mod catalogue;
mod fill;
mod folder;
mod from_desk;
mod lock;
mod take;

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use floodline_client::Client;
use floodline_fleet::Certificate;
use floodline_node::Enrolled;

use self::boxes::Boxes;
pub use self::from_desk::DeskDrives;
use crate::Global;
use crate::connection::Connection;
use crate::fleet::KeyFile;

#[derive(Subcommand)]
pub enum Command {
    /// Add to the drive whatever this device has and the drive does not
    Fill {
        drive: PathBuf,
        #[command(flatten)]
        key: KeyFile,
    },
    /// Take from the drive whatever this device does not have
    ///
    /// The fleet's key is needed only for a drive that was filled after a revocation, by a device that had not heard
    /// of this one.
    Take {
        drive: PathBuf,
        /// Also take what only a revoked device vouches for. Use it for a backup that was filled before the device
        /// was stolen, and that has been in safe hands since: a thief can put false records on a drive
        // It gains the rest of such a backup; how much was not measured. See journal/bugs/revoked-device-acts-by-drive.md.
        #[arg(long)]
        trust_revoked: bool,
        #[command(flatten)]
        key: KeyFile,
    },
}

impl Command {
    pub fn run(self, global: &Global) -> Result<()> {
        let (Self::Fill { drive, key } | Self::Take { drive, key, .. }) = &self;
        let enrolment = crate::unlocking::open_folder(global, Some(key))?.enrolment()?;
        let me = enrolment.certificate.clone();
        let mut boxes = Boxes::on(drive, enrolment, matches!(self, Self::Fill { .. }))?;
        let device = Connection::open(global)?.client;
        match self {
            Self::Fill { .. } => {
                let report = fill::run(&mut boxes, &device, &me, &global.data())?;
                global.output().show(&report, || report.describe())
            }
            Self::Take { trust_revoked, key, .. } => {
                // Most drives need no key, and `take` says so if this one does.
                match key.read() {
                    Ok(authority) => boxes.fleet_key = Some((authority, trust_revoked)),
                    Err(error) if key.is_there() => eprintln!("warning: {error}"),
                    Err(_) => {}
                }
                let report = take::run(&boxes, &device, &me, trust_revoked)?;
                global.output().show(&report, || report.describe())?;
                report.check_whole()
            }
        }
    }
}

/// What the running device knows of the one that filled a box.
fn standing(device: &Client, filler: &Certificate) -> Result<Enrolled> {
    Ok(device.post_packed("/v1/freight/standing", filler)?)
}
