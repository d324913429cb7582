//! The device, as one visitor asks things of it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use floodline_api::{
    Create, Edit, Found, Kind, List, Listing, Reading, RecordId, RecordView, Refusal, Reply, Request, Search, Session,
    Stage, Status, UpdateId, Written,
};
use floodline_node::Handle;
use serde_json::Value;

use crate::problem::Outcome;
use crate::rows::Rows;

/// Small enough that reading a page does not hold up the device's other work.
const LIST_PAGE: u32 = 250;

#[derive(Clone)]
pub struct Device {
    pub handle: Handle,
    /// What this visitor has been shown, so that a device on an old disk knows not to show less.
    session: Arc<Mutex<Option<Session>>>,
}

macro_rules! ask {
    ($device:expr, $request:expr, $reply:ident) => {
        match $device.request($request).await? {
            Ok(Reply::$reply(reply)) => Ok(reply),
            Ok(_) => unreachable!("each request has one kind of reply"),
            Err(refusal) => Err(refusal.into()),
        }
    };
}

impl Device {
    pub fn new(handle: Handle, session: Option<Session>) -> Self {
        Self { handle, session: Arc::new(Mutex::new(session)) }
    }

    pub fn session(&self) -> MutexGuard<'_, Option<Session>> {
        self.session.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn request(&self, request: Request) -> Outcome<Result<Reply, Refusal>> {
        let session = self.session().clone();
        let response = self.handle.request(request, session).await?;
        if response.result.is_ok() {
            *self.session() = Some(response.session);
        }
        Ok(response.result)
    }

    pub async fn carry_on(&self) -> Outcome<()> {
        Ok(self.request(Request::CarryOn).await?.map(drop)?)
    }

    /// Seconds since 1970.
    pub fn now(&self) -> i64 {
        self.handle.now().0
    }

    pub async fn create(
        &self,
        kind: Kind,
        about: Option<RecordId>,
        fields: BTreeMap<String, Value>,
        key: String,
    ) -> Outcome<Written> {
        ask!(self, Request::Create(Create { kind, about, fields, key: Some(key) }), Written)
    }

    /// Replaces only the values in `seen`, so that nothing is overwritten unseen.
    pub async fn edit(&self, record: RecordId, edit: Edit, seen: Vec<UpdateId>, key: String) -> Outcome<Written> {
        ask!(self, Request::Edit(record, Edit { seen: Some(seen), key: Some(key), ..edit }), Written)
    }

    pub async fn read(&self, record: RecordId) -> Outcome<Option<RecordView>> {
        let reading: Outcome<Reading> = ask!(self, Request::Read(record), Reading);
        Ok(reading?.view().cloned())
    }

    /// A listed record, with those of its long values that are here, if any that is `needed` is long.
    pub async fn filled_in(&self, summary: RecordView, needed: impl Fn(&str) -> bool) -> Outcome<RecordView> {
        match summary.pending.iter().any(|field| needed(field)) {
            true => Ok(self.read(summary.id).await?.unwrap_or(summary)),
            false => Ok(summary),
        }
    }

    pub async fn fetch(&self, record: RecordId) -> Outcome<Reading> {
        ask!(self, Request::Fetch(record), Reading)
    }

    pub async fn search(&self, name: &str, limit: u32, send_out: bool) -> Outcome<Found> {
        ask!(self, Request::Search(Search { name: name.into(), limit, send_out }), Found)
    }

    /// The hits that score at least `floor`, up to `most` of them. A rare name costs only a small search.
    pub async fn search_down_to(&self, name: &str, floor: f32, most: u32) -> Outcome<Found> {
        const FIRST_TRY: u32 = 30;
        let mut found = self.search(name, FIRST_TRY, false).await?;
        if found.hits.get(FIRST_TRY as usize - 1).is_some_and(|last| last.score >= floor) {
            found = self.search(name, most, false).await?;
        }
        found.hits.retain(|hit| hit.score >= floor);
        Ok(found)
    }

    pub async fn list(&self, kind: Kind, after: Option<RecordId>) -> Outcome<Listing> {
        ask!(self, Request::List(List { kind, after, limit: LIST_PAGE }), Listing)
    }

    /// Every record of a kind, a page at a time.
    pub fn every(&self, kind: Kind) -> Every<'_> {
        Every { device: self, kind, page: Vec::new().into_iter(), after: None, ended: false }
    }

    pub async fn stage(&self, update: UpdateId) -> Outcome<Stage> {
        ask!(self, Request::Stage(update), Stage)
    }

    pub async fn status(&self) -> Outcome<Box<Status>> {
        ask!(self, Request::Status, Status)
    }

    /// Works on the rows that the desk keeps on this device alone, atomically.
    pub async fn rows<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Rows) -> Outcome<T> + Send + 'static,
    ) -> Outcome<T> {
        self.handle.desk(|rows| work(&mut Rows(rows))).await?
    }
}

pub struct Every<'a> {
    device: &'a Device,
    kind: Kind,
    page: std::vec::IntoIter<RecordView>,
    after: Option<RecordId>,
    ended: bool,
}

impl Every<'_> {
    pub async fn next(&mut self) -> Outcome<Option<RecordView>> {
        while self.page.len() == 0 && !self.ended {
            let listing = self.device.list(self.kind, self.after).await?;
            (self.page, self.after, self.ended) = (listing.records.into_iter(), listing.next, listing.next.is_none());
        }
        Ok(self.page.next())
    }
}
