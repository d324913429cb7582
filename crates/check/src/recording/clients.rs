//! Recording what clients send and get back.

use std::time::Duration;

use floodline_api::{
    Create, DeviceId, Edit, Found, MAX_RESULTS, Reading, RecordId, RecordView, Refusal, Reply, Request, Response,
    Stage, UpdateId, Written,
};

use super::{Recorder, lock, reduce};
use crate::history::{Event, Extent, Search, View, What, Write, index};

/// A request that is under way.
pub struct Asked {
    at: Duration,
    request: Request,
    with_session: bool,
}

pub(super) fn views_in(reply: &Reply) -> Vec<&RecordView> {
    match reply {
        Reply::Reading(reading) => reading.view().into_iter().collect(),
        Reply::Found(found) => found.hits.iter().filter_map(|hit| hit.summary.as_ref()).collect(),
        Reply::Listing(listing) => listing.records.iter().collect(),
        _ => Vec::new(),
    }
}

impl Recorder {
    /// A record that exists when the run begins.
    pub fn staged(&self, device: DeviceId, create: &Create, id: RecordId) {
        if self.follows(id) {
            self.follow(id);
            self.note(Duration::ZERO, device, What::Wrote(Box::new(reduce::create(create, id))));
        }
    }

    /// No two requests to one device have the same ticket.
    pub fn asked(&self, at: Duration, device: DeviceId, ticket: u64, request: &Request, with_session: bool) {
        if matches!(request, Request::CarryOn) {
            lock(&self.stand_ins).allow(device, at);
        }
        if let Request::Erasure(ruling) = request {
            self.asked_to_decide(at, device, ruling);
        }
        let ignored = match request {
            Request::Edit(record, _) => !self.follows(*record) && !self.movers.contains(&device),
            _ => false,
        };
        if !ignored || !with_session {
            lock(&self.open[index(device)]).insert(ticket, Asked { at, request: request.clone(), with_session });
        }
    }

    /// Call it in the order in which the device answered.
    pub fn answered(&self, at: Duration, device: DeviceId, ticket: u64, response: &Response) {
        let Some(asked) = lock(&self.open[index(device)]).remove(&ticket) else { return };
        if !asked.with_session {
            self.note(at, device, What::NewSession);
        }
        // A device that is behind the client's token refuses this request like any other.
        let is_behind_token = asked.with_session && response.result == Err(Refusal::CatchingUp);
        if matches!(asked.request, Request::CarryOn) && !is_behind_token {
            self.note(at, device, What::ToldToCarryOn);
        }
        if let (&Request::Fetch(record), Ok(_)) = (&asked.request, &response.result)
            && self.follows(record)
        {
            self.note(at, device, What::Fetched(record));
        }
        if let Request::Erasure(ruling) = &asked.request {
            self.decided(at, device, ruling, response);
        }
        let what = match &response.result {
            Ok(reply) => self.reply(&asked, reply),
            Err(Refusal::Full) => Some(What::RefusedAsFull(match &asked.request {
                Request::Create(Create { fields, .. }) | Request::Edit(_, Edit { set: fields, .. }) => {
                    reduce::bytes(fields)
                }
                _ => 0,
            })),
            Err(Refusal::CatchingUp) => Some(What::RefusedAsCatchingUp { with_session: asked.with_session }),
            Err(_) => None,
        };
        if let Some(what) = what {
            self.note(at, device, what);
        }
        if let Ok(reply) = &response.result {
            // They take a handheld's room for leases just as the followed ones do.
            if let others @ 1.. = views_in(reply).into_iter().filter(|view| !self.follows(view.id)).count() {
                self.note(at, device, What::ShowedOthers(others));
            }
            self.note_erasures(at, device, reply);
            self.note_unsampled_past(at, device, &asked.request, reply);
        }
    }

    /// The device has announced that one of its writes has reached this stage.
    pub fn reached(&self, at: Duration, device: DeviceId, update: UpdateId, stage: Stage) {
        if self.follows_update(update) {
            self.note(at, device, What::Reached(update, stage));
        }
    }

    pub(super) fn unanswered(&self) -> Vec<Event> {
        let mut events = Vec::new();
        for (open, device) in self.open.iter().zip((1..).map(DeviceId)) {
            for asked in lock(open).values() {
                let write = match &asked.request {
                    Request::Create(create) => reduce::create(create, RecordId::default()),
                    &Request::Edit(record, ref edit) if self.follows(record) || !asked.with_session => {
                        let update = UpdateId::default();
                        reduce::edit(
                            record,
                            edit,
                            &Written {
                                record,
                                update,
                                replaced: Vec::new(),
                                spared: Default::default(),
                                retried: false,
                            },
                        )
                    }
                    _ => continue,
                };
                events.push(Event { at: asked.at, device, what: What::Unanswered(Box::new(write)) });
            }
        }
        events
    }

    fn reply(&self, asked: &Asked, reply: &Reply) -> Option<What> {
        match (&asked.request, reply) {
            (Request::Create(create), Reply::Written(written)) => self.follows(written.update).then(|| {
                self.wrote(asked, Write { retried: written.retried, ..reduce::create(create, written.update) })
            }),
            (Request::Edit(record, edit), Reply::Written(written)) => {
                self.follows(*record).then(|| self.wrote(asked, reduce::edit(*record, edit, written)))
            }
            (&(Request::Read(record) | Request::Fetch(record)), Reply::Reading(Reading::Erased)) => {
                Some(What::CalledErased { record, is_final: false, erasure: None })
            }
            (Request::Read(record) | Request::Fetch(record), Reply::Reading(reading)) => {
                let extent = if matches!(reading, Reading::Whole(_)) { Extent::Whole } else { Extent::Partial };
                let view = reading.view().map(|view| Box::new(self.view(view, extent)));
                let own_writes = match reading {
                    Reading::UnavailableHere { own_edits: Some(_), own_writes } => {
                        let own = own_writes.iter().map(|own| lock(&self.stand_ins).translate_own_write(own.clone()));
                        own.map(|own| reduce::own_write(&own)).collect()
                    }
                    _ => Vec::new(),
                };
                self.follows(*record).then_some(What::Read { record: *record, view, own_writes })
            }
            (Request::Search(search), Reply::Found(found)) => Some(self.searched(search, found)),
            (Request::List(_), Reply::Listing(listing)) => Some(What::Listed(self.summaries(listing.records.iter()))),
            (Request::Stage(update), Reply::Stage(stage)) => {
                self.follows_update(*update).then_some(What::Reached(*update, *stage))
            }
            (Request::Release(record), _) => self.follows(*record).then_some(What::Released(*record)),
            (Request::Status, Reply::Status(status)) if status.uncustodied > 0 => {
                Some(What::NamedAwaited(status.held_back.as_ref().map_or(0, |notice| notice.waits_for.len())))
            }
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
            cut_short: found
                .hits
                .get(search.limit.clamp(1, MAX_RESULTS) as usize - 1)
                .is_some_and(|last| last.score >= 1.0),
            views: self.summaries(found.hits.iter().filter_map(|hit| hit.summary.as_ref())),
            leads: leads.map(|hit| (hit.record, reduce::hash(hit.name.as_bytes()))).collect(),
        }))
    }

    fn summaries<'a>(&self, views: impl Iterator<Item = &'a RecordView>) -> Vec<View> {
        views.filter(|view| self.follows(view.id)).map(|view| self.view(view, Extent::Summary)).collect()
    }

    fn view(&self, view: &RecordView, extent: Extent) -> View {
        let mut view = reduce::view(view, extent, self.named(&view.copy_of));
        if view.fields.iter().any(|(field, _)| field.starts_with(floodline_record::AGAIN)) {
            lock(&self.stand_ins).translate_view(&mut view);
        }
        view
    }

    /// A name that no device has becomes device 0, which the judge objects to.
    fn named(&self, name: &Option<String>) -> Option<DeviceId> {
        name.as_ref().map(|name| self.by_name.get(name).copied().unwrap_or_default())
    }
}
