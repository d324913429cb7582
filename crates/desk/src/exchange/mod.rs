//! Files from and for other systems: PFIF for people, and spreadsheets for rosters, supplies and people.
//!
//! Exports and PFIF imports stream, so a file of any size fits in a handheld's memory. A sheet is read whole, because
//! what one row means can depend on the others.

mod digests;
mod download;
mod feed;
mod pfif;
mod pfif_in;
mod pfif_out;
mod pfif_schema;
mod sheets;
mod understanding;
mod upload;

use std::collections::BTreeMap;
use std::io::{self, BufReader};
use std::sync::{Arc, MutexGuard, PoisonError};

use axum::body::{Body, Bytes};
use axum::http::StatusCode;
use floodline_api::Session;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio_util::io::{StreamReader, SyncIoBridge};

pub use self::download::Exported;
pub(crate) use self::download::{Exports, export};
pub(crate) use self::feed::EntryDates;
pub(crate) use self::sheets::held::settle as settle_held_rows;
pub(crate) use self::sheets::{IMPORTED, Keyless, Options, TwinGuest, Twins};
pub use self::sheets::{Layout, UnclearCell, status_called};
pub(crate) use self::sheets::{date_of_row, is_spent as is_a_spent_stand_in};
pub(crate) use self::understanding::{is_around_the_rows, is_understood_as_stored};
use crate::device::Device;
use crate::problem::{Outcome, Problem};
use crate::unread::{Clearing, Unread, Waiting};

/// Beyond this many, bad rows are counted but not listed. The same goes for remarks.
const MAX_BAD_ROWS: usize = 1000;
/// This many new entries are listed, which is enough to see that the columns have been read rightly.
const MAX_ADDITIONS_LISTED: usize = 20;
/// How many writes an import hands to the device at once, so that they share a commit. It is half of what the
/// device takes in one turn, which leaves room for its other clients.
pub(crate) const BATCH: usize = 128;
/// The length of the code by which staff clear what an import has not understood.
const CODE_DIGITS: usize = 8;
/// How far reading may run ahead of writing.
const ROWS_AHEAD: usize = BATCH;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    People,
    Rosters,
    Supplies,
}

/// How far an import has got. In a dry run, the counts are of what would have been done.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Progress {
    pub running: bool,
    pub dry_run: bool,
    pub bytes_read: u64,
    /// How many rows of data a sheet has, once it has been read.
    pub rows: u64,
    /// How many further lines were titles, totals or repeats. Each has a remark.
    pub passed_over: u64,
    pub added: u64,
    pub changed: u64,
    /// Those of the `changed` whose new value stands beside the old one, for a person to settle.
    pub disputed: u64,
    pub already_here: u64,
    pub expired: u64,
    /// The rows of people who have been erased. Nothing of them is written.
    pub erased: u64,
    pub bad: u64,
    pub bad_rows: Vec<BadRow>,
    /// What the person should know of rows that were not left out, and of the file's columns.
    pub remarks: Vec<BadRow>,
    /// The first few of the rows that are `added`, as they have been understood.
    pub additions: Vec<BadRow>,
    /// How many of the file's people the public is not shown, because of text that nobody has cleared.
    pub waiting: u64,
    /// The first of their rows, and how many rows wait for each column.
    pub unread: Vec<Waiting>,
    pub unread_columns: BTreeMap<String, u64>,
    /// Stands for what becomes of every row of a sheet, and for what is said of each.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub plan: String,
    /// How a sheet was read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub layout: Option<Layout>,
    /// Why the rest of the file was not read. What came before it is kept, and importing again is safe.
    pub stopped: Option<String>,
    /// Once it has ended: the session that covers its writes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session: Option<Session>,
}

impl Progress {
    /// How many rows have been dealt with.
    pub fn rows_done(&self) -> u64 {
        self.added + self.changed + self.already_here + self.expired + self.erased + self.bad
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BadRow {
    pub line: u64,
    pub reason: String,
}

/// What became of a good row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Added,
    Changed,
    Disputed,
    AlreadyHere,
    Expired,
    Erased,
    /// The row has news, and fits both an erased guest and a namesake. It counts as a bad row.
    PerhapsErased,
}

impl Fate {
    /// A row that is at fault has no fate.
    fn is_left_out(fate: Option<Self>) -> bool {
        matches!(fate, None | Some(Self::PerhapsErased))
    }
}

/// What a parser finds.
enum Parsed<T> {
    Row(T),
    /// With its line.
    Remark(u64, String),
}

struct Import {
    latest: LatestImport,
    device: Device,
    dry_run: bool,
    now: i64,
    clearing: Clearing,
}

impl Import {
    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.latest.progress()
    }

    fn remark(&self, line: u64, reason: String) {
        remark(&self.latest, line, reason);
    }

    /// Whether the report has room for what is said of a row.
    fn would_list(&self, is_bad: bool, has_a_remark: bool) -> bool {
        let progress = self.progress();
        if is_bad {
            progress.bad_rows.len() < MAX_BAD_ROWS
        } else {
            has_a_remark && progress.remarks.len() < MAX_BAD_ROWS
        }
    }

    fn list_addition(&self, line: u64, reason: String) {
        let additions = &mut self.progress().additions;
        additions.extend((additions.len() < MAX_ADDITIONS_LISTED).then_some(BadRow { line, reason }));
    }

    /// Reports a row that waits. A PFIF person may have several, and counts once.
    fn list_waiting(&self, name: &str, unread: Unread, is_another_person: bool) {
        let mut progress = self.progress();
        progress.waiting += u64::from(is_another_person);
        for column in unread.texts.keys() {
            let has_room = progress.unread_columns.len() < MAX_BAD_ROWS || progress.unread_columns.contains_key(column);
            if has_room {
                *progress.unread_columns.entry(column.clone()).or_default() += 1;
            }
        }
        if progress.unread.len() < MAX_BAD_ROWS {
            progress.unread.push(Waiting { entry: None, name: name.into(), unread });
        }
    }

    /// A row that is at fault is noted, and the import goes on. Any other problem stops it.
    fn tally(&self, line: u64, outcome: Outcome<Fate>) -> Outcome<()> {
        let mut progress = self.progress();
        match outcome {
            Ok(Fate::Added) => progress.added += 1,
            Ok(Fate::Changed) => progress.changed += 1,
            Ok(Fate::Disputed) => (progress.changed, progress.disputed) = (progress.changed + 1, progress.disputed + 1),
            Ok(Fate::AlreadyHere) => progress.already_here += 1,
            Ok(Fate::Expired) => progress.expired += 1,
            Ok(Fate::Erased) => progress.erased += 1,
            Ok(Fate::PerhapsErased) => {
                drop(progress);
                return self.tally(line, Err(Problem::invalid(say!("exchange.may_be_erased"))));
            }
            Err(problem) if problem.is_erased() => progress.erased += 1,
            Err(problem) if problem.status == StatusCode::UNPROCESSABLE_ENTITY => {
                progress.bad += 1;
                if progress.bad_rows.len() < MAX_BAD_ROWS {
                    progress.bad_rows.push(BadRow { line, reason: problem.advice });
                }
            }
            // Rows are written many at a time, and a roster's by their places.
            Err(problem) => {
                let advice = say!("exchange.stopped_writing", line = line, reason = problem);
                return Err(Problem::new(StatusCode::BAD_REQUEST, advice));
            }
        }
        Ok(())
    }

    /// Reads a file as PFIF if it is XML, and otherwise as a sheet.
    async fn read(&self, subject: Subject, options: Options, body: Body) -> Outcome<()> {
        let latest = self.latest.clone();
        let chunks = upload::bounded(body.into_data_stream(), upload::LIMITS);
        let mut chunks = Box::pin(chunks.inspect_ok(move |chunk| latest.progress().bytes_read += chunk.len() as u64));
        let (mut file, mut is_xml) = (Vec::new(), None);
        while let Some(chunk) = chunks.try_next().await.map_err(|error| Problem::invalid(error.to_string()))? {
            // A file that is too large is still read to its end, because a browser reads no answer until it has sent it all.
            if file.len() <= floodline_sheets::MAX_FILE_BYTES {
                file.extend_from_slice(&chunk);
            }
            is_xml = is_xml.or_else(|| chunk.iter().find(|byte| byte.is_ascii_graphic()).map(|&first| first == b'<'));
            if subject == Subject::People && is_xml == Some(true) {
                let whole = stream::iter([Ok(file.into())]).chain(chunks);
                return pfif_in::import(self, self.parse_pfif(whole), &crate::ids::random_text()[..CODE_DIGITS]).await;
            }
        }
        sheets::import(self, subject, file.into(), options).await
    }

    /// Parses on another thread.
    fn parse_pfif(
        &self,
        chunks: impl Stream<Item = io::Result<Bytes>> + Unpin + Send + 'static,
    ) -> mpsc::Receiver<Outcome<pfif::Element>> {
        let mut file = BufReader::new(SyncIoBridge::new(StreamReader::new(chunks)));
        let ((sender, rows), latest) = (mpsc::channel(ROWS_AHEAD), self.latest.clone());
        tokio::task::spawn_blocking(move || {
            let parsed = pfif::parse(&mut file, &mut |parsed| match parsed {
                Parsed::Row(row) => sender.blocking_send(Ok(row)).is_ok(),
                Parsed::Remark(..) if sender.is_closed() => false,
                Parsed::Remark(line, reason) => {
                    remark(&latest, line, reason);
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

fn remark(latest: &LatestImport, line: u64, reason: String) {
    let remarks = &mut latest.progress().remarks;
    match remarks.len() {
        ..MAX_BAD_ROWS => remarks.push(BadRow { line, reason }),
        MAX_BAD_ROWS => remarks.push(BadRow { line, reason: say!("exchange.more_remarks") }),
        _ => {}
    }
}

/// The import that is under way, or else the last one.
#[derive(Clone, Default)]
pub(crate) struct LatestImport(Arc<std::sync::Mutex<Progress>>);

impl LatestImport {
    pub fn progress(&self) -> MutexGuard<'_, Progress> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One at a time: two at once could each add what the other was about to.
pub(crate) async fn import(
    latest: LatestImport,
    device: Device,
    subject: Subject,
    dry_run: bool,
    options: Options,
    body: Body,
) -> Outcome<Progress> {
    let now = device.now();
    match latest.progress() {
        progress if progress.running => return Err(Problem::new(StatusCode::CONFLICT, say!("exchange.one_at_a_time"))),
        mut progress => *progress = Progress { running: true, dry_run, ..Progress::default() },
    }
    let import = Import { latest, device, dry_run, now, clearing: options.clearing.clone() };
    let outcome = import.read(subject, options, body).await;
    let mut progress = import.progress();
    progress.stopped = outcome.err().map(|problem| problem.advice);
    progress.bad_rows.sort_by_key(|row| row.line);
    progress.unread.sort_by_key(|row| row.unread.line);
    progress.remarks.sort_by_key(|row| row.line);
    Ok(Progress { running: false, session: import.device.session().clone(), ..progress.clone() })
}
