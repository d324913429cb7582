//! Files from and for other systems: PFIF for people, and CSV with HXL hashtags for rosters and supplies.
//!
//! Both directions stream, so a file of any size fits in a handheld's memory.

mod csv;
mod dates;
mod digests;
mod download;
mod guests_in;
mod history;
mod notes;
mod pfif;
mod pfif_in;
mod pfif_out;
mod sheet;
mod sheet_out;
mod supplies_in;
mod upload;

use std::io::{self, BufRead, BufReader};
use std::sync::{Arc, MutexGuard, PoisonError};

use axum::body::Body;
use axum::http::StatusCode;
use floodline_api::{Kind, RecordId, RecordView, Session};
use futures_util::TryStreamExt;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::sync::mpsc;
use tokio_util::io::{StreamReader, SyncIoBridge};

pub use self::download::Exported;
pub(crate) use self::download::{Exports, export};
pub(crate) use self::history::is_history;
use crate::Desk;
use crate::age::Age;
use crate::device::Device;
use crate::problem::{Outcome, Problem};

/// Beyond this many, bad rows are counted but not listed. The same goes for remarks.
const MAX_BAD_ROWS: usize = 1000;
/// A file that seems older than this was saved by a clock that had not been set.
const MAX_FILE_AGE_S: i64 = 365 * 24 * 60 * 60;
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
    /// What the person should know of rows that were not left out, and of the file's columns.
    #[serde(default)]
    pub remarks: Vec<BadRow>,
    /// Why the rest of the file was not read. What came before it is kept, and importing again is safe.
    pub stopped: Option<String>,
    /// Once it has ended: the session that covers its writes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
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

/// What a parser finds.
enum Parsed<T> {
    Row(T),
    /// With its line.
    Remark(u64, String),
}

/// Hands over each row of a file, until it is answered with false.
type Parser<T> = fn(&mut dyn BufRead, &mut dyn FnMut(Parsed<T>) -> bool) -> Outcome<()>;

struct Import {
    desk: Arc<Desk>,
    device: Device,
    dry_run: bool,
    now: i64,
    /// When the file was last saved, by this device's clock, if the client has said.
    saved_at: Option<i64>,
    /// Stored with each row of a sheet, so that a later file can be shown to be made from this one.
    id: String,
}

impl Import {
    fn progress(&self) -> MutexGuard<'_, Progress> {
        progress(&self.desk)
    }

    fn remark(&self, line: u64, reason: String) {
        remark(&self.desk, line, reason);
    }

    /// Says which notes a blank cell has left, in case its sheet has only gained a column and meant to clear them.
    fn remark_if_not_cleared(&self, row: &sheet::Row, merged: &notes::Merged) {
        if !merged.not_cleared.is_empty() {
            self.remark(row.line, say!("exchange.other_notes_kept", notes = merged.not_cleared));
        }
    }

    /// A record that is known to exist. Going on without it could write a second one.
    async fn read(&self, record: RecordId) -> Outcome<RecordView> {
        self.device.read(record).await?.ok_or_else(Problem::no_answer)
    }

    /// The record that a row's id names. If this fleet exported the row, the record must be here, since the row would
    /// otherwise make a second one. Only a lone device's export is all that is left after a lost disk.
    async fn source_of(&self, row: &sheet::Row, record: RecordId, kind: Kind) -> Outcome<Option<RecordView>> {
        let view = self.device.read(record).await?.filter(|view| view.kind == Some(kind));
        let (origin, fleet) = (digests::origin(row.get("version")), pfif::fleet_mark(&self.device));
        if view.is_none()
            && origin.starts_with(&fleet)
            && (origin == fleet || origin != sheet_out::origin(&self.device).await)
        {
            return Err(Problem::invalid(say!("exchange.ahead_of_its_record")));
        }
        if view.is_some() && digests::is_altered(row.get("version")) {
            return Err(Problem::invalid(say!("exchange.altered_version")));
        }
        Ok(view)
    }

    /// Keeps what another fleet's export has under `disputed`. A guest who may be a child gets an age that says so.
    fn with_other_accounts(&self, mut row: sheet::Row) -> sheet::Row {
        let (origin, accounts) = (digests::origin(row.get("version")), row.get("disputed").to_owned());
        if accounts.is_empty() || origin.is_empty() || origin.starts_with(&pfif::fleet_mark(&self.device)) {
            return row;
        }
        let others = accounts.split("; ").filter_map(|it| serde_json::from_str::<Value>(it).ok()?.get("age").cloned());
        let ages: Vec<_> = [row.get("age").into()].into_iter().chain(others).collect();
        if row.has("age") && Age::of(ages.iter()).suggests_a_child() && !Age::of(ages[..1].iter()).suggests_a_child() {
            row.set("age", Age::of(ages.iter()).to_text());
        }
        row.add_note("disputed", &accounts);
        self.remark(row.line, say!("exchange.other_accounts"));
        row
    }

    fn is_of_this_camp(&self, record: &RecordView) -> bool {
        sheet_out::is_of_this_camp(&self.device, record)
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
        let chunks = upload::bounded(body.into_data_stream(), upload::LIMITS);
        let chunks = chunks.inspect_ok(move |chunk| progress(&desk).bytes_read += chunk.len() as u64);
        let mut file = BufReader::new(SyncIoBridge::new(StreamReader::new(Box::pin(chunks))));
        let ((sender, rows), desk) = (mpsc::channel(ROWS_AHEAD), self.desk.clone());
        tokio::task::spawn_blocking(move || {
            let parsed = parse(&mut file, &mut |parsed| match parsed {
                Parsed::Row(row) => sender.blocking_send(Ok(row)).is_ok(),
                Parsed::Remark(..) if sender.is_closed() => false,
                Parsed::Remark(line, reason) => {
                    remark(&desk, line, reason);
                    true
                }
            });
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

fn remark(desk: &Desk, line: u64, reason: String) {
    let remarks = &mut progress(desk).remarks;
    match remarks.len() {
        ..MAX_BAD_ROWS => remarks.push(BadRow { line, reason }),
        MAX_BAD_ROWS => remarks.push(BadRow { line, reason: say!("exchange.more_remarks") }),
        _ => {}
    }
}

/// Stands for some names, whatever their case.
fn label<'a>(parts: impl IntoIterator<Item = &'a str>) -> String {
    let parts: Vec<_> = parts.into_iter().map(|part| part.trim().to_lowercase()).collect();
    crate::fingerprint(parts.iter().map(String::as_str))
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
    file_age_s: Option<i64>,
    body: Body,
) -> Outcome<Progress> {
    let now = device.now();
    match progress(&desk) {
        progress if progress.running => return Err(Problem::new(StatusCode::CONFLICT, say!("exchange.one_at_a_time"))),
        mut progress => *progress = Progress { running: true, dry_run, ..Progress::default() },
    }
    let saved_at = file_age_s.filter(|&age| age <= MAX_FILE_AGE_S).map(|age| now - age.max(0));
    let import = Import { desk, device, dry_run, now, saved_at, id: crate::random_text()[..8].into() };
    let outcome = match subject {
        Subject::People => pfif_in::import(&import, import.rows(body, pfif::parse)).await,
        Subject::Rosters => guests_in::import(&import, import.rows(body, sheet::parse_guests)).await,
        Subject::Supplies => supplies_in::import(&import, import.rows(body, sheet::parse_supplies)).await,
    };
    let mut progress = import.progress();
    progress.stopped = outcome.err().map(|problem| problem.advice);
    progress.bad_rows.sort_by_key(|row| row.line);
    progress.remarks.sort_by_key(|row| row.line);
    Ok(Progress { running: false, session: import.device.session().clone(), ..progress.clone() })
}
