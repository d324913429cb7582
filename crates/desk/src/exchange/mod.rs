//! Files from and for other systems: PFIF for people, and CSV with HXL hashtags for rosters and supplies.
//!
//! Both directions stream, so a file of any size fits in a handheld's memory.

mod pfif;
mod pfif_in;
mod pfif_out;
mod sheet;
mod sheet_in;
mod sheet_out;

use std::io::{self, BufRead, BufReader};
use std::sync::{Arc, MutexGuard, PoisonError};

use axum::body::Body;
use axum::http::StatusCode;
use futures_util::TryStreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::Desk;
use crate::device::Device;
use crate::problem::{Outcome, Problem};

/// Beyond this many, bad rows are counted but not listed.
const MAX_BAD_ROWS: usize = 1000;
/// How far reading may run ahead of writing.
const ROWS_AHEAD: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    People,
    Rosters,
    Supplies,
}

/// How far an import has got. In a dry run, the counts are of what would have been done.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub running: bool,
    pub dry_run: bool,
    pub bytes_read: u64,
    pub added: u64,
    pub changed: u64,
    pub already_here: u64,
    pub expired: u64,
    pub bad: u64,
    pub bad_rows: Vec<BadRow>,
    /// Why the rest of the file was not read. What came before it is kept, and importing again is safe.
    pub stopped: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BadRow {
    pub line: u64,
    pub reason: String,
}

/// What became of a good row.
enum Fate {
    Added,
    Changed,
    AlreadyHere,
    Expired,
}

/// Hands over each row of a file, until it is answered with false.
type Parser<T> = fn(&mut dyn BufRead, &mut dyn FnMut(T) -> bool) -> Outcome<()>;

struct Import {
    desk: Arc<Desk>,
    device: Device,
    dry_run: bool,
    now: i64,
}

impl Import {
    fn progress(&self) -> MutexGuard<'_, Progress> {
        progress(&self.desk)
    }

    /// A row that is at fault is noted, and the import goes on. Any other problem stops it.
    fn tally(&self, line: u64, outcome: Outcome<Fate>) -> Outcome<()> {
        let mut progress = self.progress();
        match outcome {
            Ok(Fate::Added) => progress.added += 1,
            Ok(Fate::Changed) => progress.changed += 1,
            Ok(Fate::AlreadyHere) => progress.already_here += 1,
            Ok(Fate::Expired) => progress.expired += 1,
            Err(problem) if problem.status == StatusCode::UNPROCESSABLE_ENTITY => {
                progress.bad += 1;
                if progress.bad_rows.len() < MAX_BAD_ROWS {
                    progress.bad_rows.push(BadRow { line, reason: problem.advice });
                }
            }
            Err(problem) => return Err(stopped_at(line, problem)),
        }
        Ok(())
    }

    /// Parses on another thread.
    fn rows<T: Send + 'static>(&self, body: Body, parse: Parser<T>) -> mpsc::Receiver<Outcome<T>> {
        let desk = self.desk.clone();
        let chunks = body.into_data_stream().inspect_ok(move |chunk| progress(&desk).bytes_read += chunk.len() as u64);
        let mut file = BufReader::new(SyncIoBridge::new(StreamReader::new(chunks.map_err(io::Error::other))));
        let (sender, rows) = mpsc::channel(ROWS_AHEAD);
        tokio::task::spawn_blocking(move || {
            let parsed = parse(&mut file, &mut |row| sender.blocking_send(Ok(row)).is_ok());
            // A browser reads no answer until it has sent the whole file.
            let _ = io::copy(&mut file, &mut io::sink());
            if let Err(problem) = parsed {
                let _ = sender.blocking_send(Err(problem));
            }
        });
        rows
    }
}

impl Drop for Import {
    fn drop(&mut self) {
        self.progress().running = false;
    }
}

fn stopped_at(line: u64, reason: impl std::fmt::Display) -> Problem {
    Problem::new(StatusCode::BAD_REQUEST, say!("exchange.stopped_at", line = line, reason = reason))
}

pub(crate) fn progress(desk: &Desk) -> MutexGuard<'_, Progress> {
    desk.import.lock().unwrap_or_else(PoisonError::into_inner)
}

/// One at a time: two at once could each add what the other was about to.
pub(crate) async fn import(
    desk: Arc<Desk>,
    device: Device,
    subject: Subject,
    dry_run: bool,
    body: Body,
) -> Outcome<Progress> {
    let now = device.now();
    match progress(&desk) {
        progress if progress.running => return Err(Problem::new(StatusCode::CONFLICT, say!("exchange.one_at_a_time"))),
        mut progress => *progress = Progress { running: true, dry_run, ..Progress::default() },
    }
    let import = Import { desk, device, dry_run, now };
    let outcome = match subject {
        Subject::People => pfif_in::import(&import, import.rows(body, pfif::parse)).await,
        Subject::Rosters => sheet_in::rosters(&import, import.rows(body, sheet::parse_guests)).await,
        Subject::Supplies => sheet_in::supplies(&import, import.rows(body, sheet::parse_supplies)).await,
    };
    let mut progress = import.progress();
    progress.stopped = outcome.err().map(|problem| problem.advice);
    progress.bad_rows.sort_by_key(|row| row.line);
    Ok(Progress { running: false, ..progress.clone() })
}

/// Where an export's text goes.
struct Download(mpsc::Sender<Outcome<String>>);

impl Download {
    async fn write(&self, text: String) -> Outcome<()> {
        self.0.send(Ok(text)).await.map_err(|_| Problem::new(StatusCode::GONE, String::new()))
    }
}

/// A failure breaks the download off, so that half a file is not taken for a whole one.
pub(crate) fn export(device: Device, subject: Subject) -> Body {
    let (sender, mut pieces) = mpsc::channel(ROWS_AHEAD);
    tokio::spawn(async move {
        let download = Download(sender);
        let outcome = match subject {
            Subject::People => pfif_out::export(&device, &download).await,
            Subject::Rosters => sheet_out::rosters(&device, &download).await,
            Subject::Supplies => sheet_out::supplies(&device, &download).await,
        };
        if let Err(problem) = outcome {
            let _ = download.0.send(Err(problem)).await;
        }
    });
    Body::from_stream(futures_util::stream::poll_fn(move |context| pieces.poll_recv(context)))
}
