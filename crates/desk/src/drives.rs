//! Filling or taking a drive in the background, one at a time.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};

use crate::device::Device;
use crate::problem::{Outcome, Problem};

/// The last `Transfer` that filled a drive, or failed to.
const LAST_FILL: &str = "drive/last-fill";
/// The last one before that which did not fail.
const EARLIER_BACKUP: &str = "drive/earlier-backup";

/// How a transfer ended, in words for people.
#[derive(Clone, Serialize, Deserialize)]
pub enum DriveReport {
    Done(String),
    /// All was written, but for these reasons it may be no backup.
    Doubtful(String),
    Failed(String),
}

/// The program that runs the desk does the work. Each call blocks.
pub trait Drives: Send + Sync {
    /// The folders at which drives seem to be mounted.
    fn plugged_in(&self) -> Vec<PathBuf>;
    fn fill(&self, drive: &Path) -> DriveReport;
    fn take(&self, drive: &Path) -> DriveReport;
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Direction {
    Fill,
    Take,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Transfer {
    pub direction: Direction,
    pub drive: PathBuf,
    pub began: i64,
    /// Missing while it is under way.
    pub report: Option<DriveReport>,
}

impl Transfer {
    pub fn is_backup(&self) -> bool {
        self.direction == Direction::Fill
            && matches!(self.report, Some(DriveReport::Done(_) | DriveReport::Doubtful(_)))
    }
}

/// The last fill that was finished. Staff go by it to tell when a backup is due, so no other transfer replaces it.
pub async fn last_backup(device: &Device) -> Option<Transfer> {
    let find = |rows: &mut crate::rows::Rows| {
        Ok([LAST_FILL, EARLIER_BACKUP].into_iter().filter_map(|key| rows.get(key)).find(Transfer::is_backup))
    };
    device.rows(find).await.ok()?
}

/// The transfer that is under way, or else the last one.
#[derive(Clone, Default)]
pub struct LatestTransfer(Arc<Mutex<Option<Transfer>>>);

impl LatestTransfer {
    fn lock(&self) -> MutexGuard<'_, Option<Transfer>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// After a restart it is the last fill.
    pub async fn get(&self, device: &Device) -> Option<Transfer> {
        let latest = self.lock().clone();
        match latest {
            None => device.rows(|rows| Ok(rows.get(LAST_FILL))).await.ok()?,
            latest => latest,
        }
    }

    /// It gets a thread of its own, since a failing drive can hang, and the runtime's few are needed to check passwords.
    pub fn start(&self, device: Device, drives: Arc<dyn Drives>, direction: Direction, drive: PathBuf) -> Outcome<()> {
        let mut latest = self.lock();
        if latest.as_ref().is_some_and(|transfer| transfer.report.is_none()) {
            return Err(Problem::invalid(say!("drive.busy")));
        }
        let transfer = Transfer { direction, drive, began: device.now(), report: None };
        let (shared, begun) = (self.clone(), transfer.clone());
        let runtime = tokio::runtime::Handle::current();
        let work = move || {
            let report = match direction {
                Direction::Fill => drives.fill(&begun.drive),
                Direction::Take => drives.take(&begun.drive),
            };
            let ended = Transfer { report: Some(report), ..begun };
            runtime.spawn(async move {
                if direction == Direction::Fill {
                    let fill = ended.clone();
                    // The drive is no worse if a full disk cannot note that it was filled.
                    let noted = device.rows(move |rows| {
                        if let Some(backup) = rows.get(LAST_FILL).filter(Transfer::is_backup) {
                            rows.put(EARLIER_BACKUP, &backup)?;
                        }
                        rows.put(LAST_FILL, &fill)
                    });
                    noted.await.ok();
                }
                *shared.lock() = Some(ended);
            });
        };
        let thread = std::thread::Builder::new().name("drive".into()).spawn(work);
        thread.map_err(|error| Problem::invalid(say!("problem.unavailable", reason = error)))?;
        *latest = Some(transfer);
        Ok(())
    }
}
