//! Recording what clients send and get back.

use std::sync::atomic::Ordering;

use floodline_api::{
    Create, DeviceId, Found, Reading, RecordId, RecordView, Refusal, Reply, Request, Response, Stage, UpdateId,
};
use floodline_replica::Millis;

use super::{Recorder, Recording, lock, reduce};
use crate::history::{Event, Extent, Search, View, What, Write};

/// A request that is under way. One that is dropped was never answered.
pub struct Call(Option<Asked>);

struct Asked {
    number: u64,
    at: Millis,
    device: DeviceId,
    request: Request,
    with_session: bool,
}

impl Recorder {
    /// A record that exists when the run begins.
    pub fn staged(&self, device: DeviceId, create: &Create, id: RecordId) {
        if let Some(recording) = self.0.as_ref().filter(|recording| recording.follows(id)) {
            recording.follow(id);
            recording.note(Millis(0), device, What::Wrote(Box::new(reduce::create(create, id))));
        }
    }

    pub fn asked(&self, at: Millis, device: DeviceId, request: &Request, with_session: bool) -> Call {
        let Some(recording) = &self.0 else { return Call(None) };
        let record = match request {
            Request::Edit(record, _) | Request::Read(record) | Request::Fetch(record) => Some(*record),
            _ => None,
        };
        if with_session && record.is_some_and(|record| !recording.follows(record)) {
            return Call(None);
        }
        let number = recording.next_call.fetch_add(1, Ordering::Relaxed);
        if matches!(request, Request::Create(_) | Request::Edit(..)) {
            lock(&recording.open_writes).insert(number, Event { at, device, what: What::Unanswered(record) });
        }
        Call(Some(Asked { number, at, device, request: request.clone(), with_session }))
    }

    /// Call it in the order in which the device answered.
    pub fn answered(&self, at: Millis, call: Call, response: &Response) {
        let (Some(recording), Some(asked)) = (&self.0, call.0) else { return };
        if matches!(asked.request, Request::Create(_) | Request::Edit(..)) {
            lock(&recording.open_writes).remove(&asked.number);
        }
        if !asked.with_session {
            recording.note(at, asked.device, What::NewSession);
        }
        let what = match &response.result {
            Ok(reply) => recording.reply(&asked, reply),
            Err(Refusal::Full) => Some(What::RefusedAsFull),
            Err(Refusal::CatchingUp) => Some(What::RefusedAsCatchingUp),
            Err(_) => None,
        };
        if let Some(what) = what {
            recording.note(at, asked.device, what);
        }
    }

    /// The device has announced that one of its writes has reached this stage.
    pub fn reached(&self, at: Millis, device: DeviceId, update: UpdateId, stage: Stage) {
        if let Some(recording) = self.0.as_ref().filter(|recording| recording.follows_update(update)) {
            recording.note(at, device, What::Reached(update, stage));
        }
    }
}

impl Recording {
    fn reply(&self, asked: &Asked, reply: &Reply) -> Option<What> {
        match (&asked.request, reply) {
            (Request::Create(create), Reply::Written(written)) => self.follows(written.update).then(|| {
                self.wrote(asked, Write { retried: written.retried, ..reduce::create(create, written.update) })
            }),
            (Request::Edit(record, edit), Reply::Written(written)) => {
                self.follows(*record).then(|| self.wrote(asked, reduce::edit(*record, edit, written)))
            }
            (Request::Read(record) | Request::Fetch(record), Reply::Reading(reading)) => {
                let extent = if matches!(reading, Reading::Whole(_)) { Extent::Whole } else { Extent::Partial };
                let view = reading.view().map(|view| Box::new(self.view(view, extent)));
                self.follows(*record).then_some(What::Read { record: *record, view })
            }
            (Request::Search(search), Reply::Found(found)) => Some(self.searched(search, found)),
            (Request::List(_), Reply::Listing(listing)) => Some(What::Listed(self.summaries(listing.records.iter()))),
            (Request::Stage(update), Reply::Stage(stage)) => {
                self.follows_update(*update).then_some(What::Reached(*update, *stage))
            }
            (Request::Release(record), _) => self.follows(*record).then_some(What::Released(*record)),
            (Request::DeclareLost(on), _) => Some(What::Ruled { on: *on, revoked: false }),
            (Request::Revoke(on), _) => Some(What::Ruled { on: *on, revoked: true }),
            _ => None,
        }
    }

    fn wrote(&self, asked: &Asked, write: Write) -> What {
        self.follow(write.id);
        What::Wrote(Box::new(Write { asked: Some(asked.at), ..write }))
    }

    fn searched(&self, search: &floodline_api::Search, found: &Found) -> What {
        let leads = found.hits.iter().filter(|hit| hit.summary.is_none() && self.follows(hit.record));
        What::Searched(Box::new(Search {
            name: reduce::hash(search.name.as_bytes()),
            scope: found.coverage.scope,
            copy_of: self.named(&found.coverage.copy_of),
            cut_short: found.hits.len() >= search.limit as usize,
            views: self.summaries(found.hits.iter().filter_map(|hit| hit.summary.as_ref())),
            leads: leads.map(|hit| hit.record).collect(),
        }))
    }

    fn summaries<'a>(&self, views: impl Iterator<Item = &'a RecordView>) -> Vec<View> {
        views.filter(|view| self.follows(view.id)).map(|view| self.view(view, Extent::Summary)).collect()
    }

    fn view(&self, view: &RecordView, extent: Extent) -> View {
        reduce::view(view, extent, self.named(&view.copy_of))
    }

    /// A name that no device has becomes device 0, which the judge objects to.
    fn named(&self, name: &Option<String>) -> Option<DeviceId> {
        name.as_ref().map(|name| self.by_name.get(name).copied().unwrap_or_default())
    }
}
