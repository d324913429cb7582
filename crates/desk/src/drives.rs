//! Filling or taking a drive in the background, one at a time.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use crate::problem::{Outcome, Problem};

/// The program that runs the desk does the work. Each call blocks, and gives a report for people, which is an error
/// unless all was done.
pub trait Drives: Send + Sync {
    /// The folders at which drives seem to be mounted.
    fn plugged_in(&self) -> Vec<PathBuf>;
    fn fill(&self, drive: &Path) -> Result<String, String>;
    fn take(&self, drive: &Path) -> Result<String, String>;
}

#[derive(Clone, Copy, PartialEq)]
pub enum Direction {
    Fill,
    Take,
}

#[derive(Clone)]
pub struct Transfer {
    pub direction: Direction,
    pub drive: PathBuf,
    pub began: Instant,
    /// Missing while it is under way.
    pub report: Option<Result<String, String>>,
}

/// The transfer that is under way, or else the last one.
#[derive(Clone, Default)]
pub struct LatestTransfer(Arc<Mutex<Option<Transfer>>>);

impl LatestTransfer {
    fn lock(&self) -> MutexGuard<'_, Option<Transfer>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get(&self) -> Option<Transfer> {
        self.lock().clone()
    }

    /// It gets a thread of its own, since a failing drive can hang, and the runtime's few are needed to check passwords.
    pub fn start(&self, drives: Arc<dyn Drives>, direction: Direction, drive: PathBuf) -> Outcome<()> {
        let mut latest = self.lock();
        if latest.as_ref().is_some_and(|transfer| transfer.report.is_none()) {
            return Err(Problem::invalid(say!("drive.busy")));
        }
        let transfer = Transfer { direction, drive, began: Instant::now(), report: None };
        let (shared, begun) = (self.clone(), transfer.clone());
        let work = move || {
            let report = match direction {
                Direction::Fill => drives.fill(&begun.drive),
                Direction::Take => drives.take(&begun.drive),
            };
            *shared.lock() = Some(Transfer { report: Some(report), ..begun });
        };
        let thread = std::thread::Builder::new().name("drive".into()).spawn(work);
        thread.map_err(|error| Problem::invalid(say!("problem.unavailable", reason = error)))?;
        *latest = Some(transfer);
        Ok(())
    }
}
