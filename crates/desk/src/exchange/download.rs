//! An export on its way out. It is whole, or it says what it lacks, or it is broken off.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::body::Body;
use axum::http::StatusCode;
use floodline_api::{RecordId, Session};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::feed::Run;
use super::{ROWS_AHEAD, Subject, pfif_out, sheets};
use crate::device::{Device, Gaps};
use crate::problem::{Outcome, Problem};
use crate::screened::Screened;

/// How many exports' outcomes are remembered, and how many records each names for one lack.
const MAX_REMEMBERED: usize = 64;
const MAX_NAMED: usize = 5;

/// How an export ended. This is known only once its headers have long been sent, so a client asks for it afterwards.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Exported {
    /// Sentences, which the file ends with too.
    pub lacks: Vec<String>,
    /// How many people, guests or supplies were left out because of "do not disclose". The file does not say.
    #[serde(default)]
    pub withheld: u64,
    /// How many more were left out because nobody has cleared some imported text about them.
    #[serde(default)]
    pub waiting: u64,
    /// How many reports and sightings a PFIF export has worked through. For the feed, that is what the request has cost.
    #[serde(default)]
    pub built: u64,
    pub session: Option<Session>,
}

/// The latest exports, newest first, each under the ticket that its client chose.
#[derive(Default)]
pub(crate) struct Exports(Mutex<VecDeque<(String, Exported)>>);

impl Exports {
    fn all(&self) -> MutexGuard<'_, VecDeque<(String, Exported)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get(&self, ticket: &str) -> Option<Exported> {
        self.all().iter().find(|(own, _)| own == ticket).map(|(_, exported)| exported.clone())
    }
}

/// What has not reached this device, of records whose summaries have.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lack {
    People,
    Details,
}

/// Why somebody, or a part of them, is not in a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Omission {
    Withheld,
    /// Nobody has cleared some imported text about them.
    Waiting,
    Lack(Lack),
}

impl Omission {
    pub const ALL: [Self; 4] = [Self::Withheld, Self::Waiting, Self::Lack(Lack::People), Self::Lack(Lack::Details)];
}

pub(super) struct Download {
    pieces: mpsc::Sender<Outcome<String>>,
    /// Held back until there is more, so that a device which cannot answer refuses, and sends no file at all.
    beginning: String,
    lacking: BTreeMap<Lack, (u64, BTreeSet<RecordId>)>,
    lacks: Vec<String>,
    withheld: u64,
    pub waiting: u64,
    pub built: u64,
}

impl Download {
    fn new(pieces: mpsc::Sender<Outcome<String>>) -> Self {
        Self {
            pieces,
            beginning: String::new(),
            lacking: BTreeMap::new(),
            lacks: Vec::new(),
            withheld: 0,
            waiting: 0,
            built: 0,
        }
    }

    /// The text is the same in every file of its kind.
    pub fn begin_with(&mut self, text: String) {
        self.beginning = text;
    }

    pub async fn write(&mut self, text: Screened<String>) -> Outcome<()> {
        self.send(text.into_inner()).await
    }

    async fn send(&mut self, text: String) -> Outcome<()> {
        let text = std::mem::take(&mut self.beginning) + &text;
        self.pieces.send(Ok(text)).await.map_err(|_| Problem::new(StatusCode::GONE, String::new()))
    }

    pub fn lacks(&mut self, lack: Lack, record: RecordId) {
        let (count, named) = self.lacking.entry(lack).or_default();
        *count += 1;
        if named.len() < MAX_NAMED {
            named.insert(record);
        }
    }

    pub fn omit(&mut self, record: RecordId, omission: Omission) {
        match omission {
            Omission::Withheld => self.withheld += 1,
            Omission::Waiting => self.waiting += 1,
            Omission::Lack(lack) => self.lacks(lack, record),
        }
    }

    pub fn withheld(&mut self, count: u64) {
        self.withheld += count;
    }

    pub fn may_lack_records(&mut self, why: String) {
        self.lacks.push(say!("exchange.lacks_records", why = why));
    }

    /// Ends the file with what it lacks, each as `notice` writes it, and then `foot`.
    pub async fn end(&mut self, gaps: &[Gaps], notice: fn(&str) -> String, foot: &str) -> Outcome<()> {
        if gaps.iter().any(|gaps| gaps.is_narrow) {
            self.lacks.push(say!("exchange.lacks_older"));
        }
        if gaps.iter().any(|gaps| gaps.has_held_back) {
            self.lacks.push(say!("exchange.lacks_held_back"));
        }
        for (lack, (count, named)) in &self.lacking {
            let records = named.iter().map(RecordId::to_string).collect::<Vec<_>>().join(" ");
            self.lacks.push(match lack {
                Lack::People => say!("exchange.lacks_people", count = count, records = records),
                Lack::Details => say!("exchange.lacks_details", count = count, records = records),
            });
        }
        self.send(self.lacks.iter().map(|lack| notice(lack)).collect::<String>() + foot).await
    }
}

/// A failure breaks the download off, so that half a file is not taken for a whole one. Only people have a `feed`.
pub(crate) async fn export(
    exports: Arc<Exports>,
    device: Device,
    subject: Subject,
    feed: Option<Run>,
    ticket: String,
) -> Outcome<Body> {
    let (sender, mut pieces) = mpsc::channel(ROWS_AHEAD);
    tokio::spawn(async move {
        let mut download = Download::new(sender);
        let outcome = match subject {
            Subject::People => pfif_out::export(&device, &mut download, feed).await,
            Subject::Rosters => sheets::export::rosters(&device, &mut download).await,
            Subject::Supplies => sheets::export::supplies(&device, &mut download).await,
        };
        if let Err(problem) = outcome {
            download.lacks = vec![say!("exchange.broken_off", reason = problem)];
            let _ = download.pieces.send(Err(problem)).await;
        }
        let mut exports = exports.all();
        exports.push_front((
            ticket,
            Exported {
                lacks: download.lacks,
                waiting: download.waiting,
                built: download.built,
                withheld: download.withheld,
                session: device.session().clone(),
            },
        ));
        exports.truncate(MAX_REMEMBERED);
    });
    let first = pieces.recv().await.ok_or_else(Problem::no_answer)??;
    Ok(Body::from_stream(stream::iter([Ok(first)]).chain(stream::poll_fn(move |context| pieces.poll_recv(context)))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_file_ends_with_each_gap_in_its_lists() {
        for (is_narrow, has_held_back, lacks) in
            [(false, false, 0), (true, false, 1), (false, true, 1), (true, true, 2)]
        {
            let (sender, mut pieces) = mpsc::channel(1);
            let (mut download, gaps) = (Download::new(sender), [Gaps::default(), Gaps { is_narrow, has_held_back }]);
            download.end(&gaps, |lack| lack.into(), "").await.unwrap();
            let ending = pieces.recv().await.unwrap().unwrap();
            assert_eq!((ending.matches("is incomplete").count(), download.lacks.len()), (lacks, lacks));
        }
    }
}
