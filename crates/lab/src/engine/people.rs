//! Plays the scenario's events as a person would: look first, then write, and try again for a while.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;

use floodline_api::{Create, DeviceId, Edit, Reading, RecordId, Refusal, Reply, Request, Response, Search, UpdateId};

use super::client::Errand;
use super::island::{Island, Slot};
use super::labels::Label;
use super::station::Due;
use crate::Time;
use crate::outcome::Write;
use crate::scenario::Op;

const RETRY: Time = Time::seconds(5);
/// After this long, a person stops waiting for a device that is catching up, and starts a new session.
const NEW_SESSION: Time = Time::seconds(60);
const GIVE_UP: Time = Time::seconds(90);
const PAGE: u32 = 20;

pub struct Cue {
    pub t: Time,
    pub op: Op,
    /// Its place among the watched writes, if it is one.
    pub watch: Option<usize>,
}

/// One person's business at a device.
struct Visit {
    cue: Cue,
    /// When the first request was made.
    began: Option<Time>,
    /// What reading the record showed, once that is done.
    seen: Option<Vec<UpdateId>>,
    /// A write has been sent, so it may have been made, whatever came back.
    sent: bool,
}

#[derive(Default)]
pub struct People {
    pub cues: VecDeque<Cue>,
    visits: BTreeMap<u64, Visit>,
    count: u64,
    /// To the latest `Op::Ask`.
    pub answer: Option<Response>,
}

impl Visit {
    fn reads_first(&self) -> bool {
        self.seen.is_none() && self.cue.op.is_write() && self.cue.op.needs().is_some()
    }
}

impl<'a> Island<'a> {
    pub fn start_visits(&mut self, slot: Slot) {
        let now = self.now;
        let mut any = false;
        while let Some(cue) = self.stations[slot].people.cues.pop_front_if(|cue| cue.t <= now) {
            any = true;
            self.shared.settings.progress.played.fetch_add(1, Relaxed);
            let made = self.label_made_by(&cue.op);
            let people = &mut self.stations[slot].people;
            people.count += 1;
            let id = people.count;
            people.visits.insert(id, Visit { cue, began: None, seen: None, sent: false });
            if !self.stations[slot].is_up() {
                self.drop_visit(slot, id, "skipped: the device was down");
                continue;
            }
            self.schedule(now, slot, Due::Visit(id));
            if let Some(label) = made {
                self.schedule(label.due - Time(1), slot, Due::GiveUp(id));
            }
        }
        let cues = &mut self.stations[slot].people.cues;
        if cues.len() < cues.capacity() / 2 {
            cues.shrink_to_fit();
        }
        if let Some(next) = cues.front().filter(|_| any).map(|next| next.t) {
            self.schedule(next, slot, Due::Events);
        }
    }

    fn label_made_by(&self, op: &Op) -> Option<&'a Label> {
        let Op::Create { record, .. } = op else { return None };
        Some(self.shared.labels.known(record))
    }

    fn name_record(&self, op: &Op, id: Option<RecordId>) {
        if let Op::Create { record, .. } = op {
            self.shared.labels.known(record).decide(id);
            self.shared.split.as_ref().inspect(|split| split.mesh.announce(record, id));
        }
    }

    fn label_needed_by(&self, slot: Slot, id: u64) -> Option<&'a Label> {
        Some(self.shared.labels.known(self.stations[slot].people.visits.get(&id)?.cue.op.needs()?))
    }

    /// A label that was due by this time, but whose camp has not been played that far.
    pub fn awaited_label(&self, slot: Slot, id: u64, at: Time) -> Option<&'a Label> {
        self.label_needed_by(slot, id).filter(|label| label.due <= at && !label.is_decided())
    }

    pub fn go_on(&mut self, slot: Slot, id: u64) {
        let (now, needed) = (self.now, self.label_needed_by(slot, id));
        if let Some(label) = needed {
            // Before it is due, only a maker who is on this same clock can be asked.
            if now < label.due && !(self.slot_of(label.creator).is_some() && label.is_decided()) {
                return self.schedule(label.due.min(now + Time::seconds(1)), slot, Due::Visit(id));
            } else if label.id().is_none() {
                return self.drop_visit(slot, id, "skipped: its record was never made");
            }
        }
        let is_up = self.stations[slot].is_up();
        let Some(visit) = self.stations[slot].people.visits.get_mut(&id) else { return };
        visit.began.get_or_insert(now);
        if !is_up {
            return self.retry_later(slot, id);
        }
        visit.sent |= !visit.reads_first();
        let request = self.request_for(&self.stations[slot].people.visits[&id], id, needed.and_then(Label::id));
        self.ask(slot, Errand::Visit(id), request);
    }

    fn request_for(&self, visit: &Visit, id: u64, needed: Option<RecordId>) -> Request {
        let (record, key) = (needed.unwrap_or_default(), Some(id.to_string()));
        match &visit.cue.op {
            _ if visit.reads_first() => Request::Read(record),
            Op::Create { kind, fields, .. } => {
                Request::Create(Create { kind: *kind, about: needed, fields: fields.to_map(), key })
            }
            Op::Edit { set, unset, add, .. } => {
                let seen = visit.seen.clone().filter(|_| self.shared.settings.careful_edits);
                let add = add.iter().cloned().collect();
                Request::Edit(
                    record,
                    Edit { set: set.to_map(), unset: unset.clone(), add, seen, key, ..Edit::default() },
                )
            }
            Op::Read { .. } => Request::Read(record),
            Op::Search { name } => {
                Request::Search(Search { name: name.clone(), limit: PAGE, send_out: false, ..Search::default() })
            }
            Op::Fetch { .. } => Request::Fetch(record),
            Op::Release { .. } => Request::Release(record),
            Op::DeclareLost { lost } => {
                let lost = self.shared.geography.device(lost).expect("it was checked when the event was added");
                Request::DeclareLost(DeviceId(lost as u32 + 1))
            }
            Op::Ask(request) => (**request).clone(),
        }
    }

    pub fn visit_answered(&mut self, slot: Slot, id: u64, response: Response) {
        let now = self.now;
        let station = &mut self.stations[slot];
        let Some(visit) = station.people.visits.get_mut(&id) else { return };
        if matches!(visit.cue.op, Op::Ask(_)) {
            station.people.visits.remove(&id);
            station.people.answer = Some(response);
            return;
        }
        let waited = now - visit.began.unwrap_or(now);
        match response.result {
            Err(Refusal::CatchingUp) if waited >= NEW_SESSION && station.client.session.take().is_some() => {
                station.tally.count("sessions abandoned: the device was still catching up".into());
                self.go_on(slot, id);
            }
            Err(Refusal::CatchingUp | Refusal::Busy) if waited + RETRY < GIVE_UP => self.retry_later(slot, id),
            result if visit.reads_first() => {
                visit.seen = Some(if let Ok(Reply::Reading(reading)) = &result { writers_of(reading) } else { vec![] });
                self.go_on(slot, id);
            }
            Err(refusal) => self.drop_visit(slot, id, &format!("refused: {}", cause(&refusal))),
            Ok(reply) => {
                let cue = station.people.visits.remove(&id).expect("it was just seen").cue;
                match reply {
                    Reply::Written(written) => {
                        let probe = cue.watch.filter(|&watch| self.shared.watches[watch].probe.is_some());
                        station.tally.writes.insert(written.update, Write::new(cue.t, probe));
                        self.name_record(&cue.op, Some(written.record));
                        cue.watch.inspect(|&watch| self.start_rumour(watch));
                    }
                    _ => station.tally.lookups += 1,
                }
            }
        }
    }

    /// With the same key, so that a write that was made does not apply twice.
    pub fn retry_later(&mut self, slot: Slot, id: u64) {
        let Some(visit) = self.stations[slot].people.visits.get(&id) else { return };
        if self.now + RETRY < visit.began.unwrap_or(self.now) + GIVE_UP && !matches!(visit.cue.op, Op::Ask(_)) {
            self.schedule(self.now + RETRY, slot, Due::Visit(id));
        } else {
            self.give_up(slot, id);
        }
    }

    pub fn give_up(&mut self, slot: Slot, id: u64) {
        let sent = self.stations[slot].people.visits.get(&id).is_some_and(|visit| visit.sent);
        self.drop_visit(
            slot,
            id,
            if sent { "unanswered: the device went down" } else { "skipped: the device was down" },
        );
    }

    fn drop_visit(&mut self, slot: Slot, id: u64, why: &str) {
        let Some(visit) = self.stations[slot].people.visits.remove(&id) else { return };
        self.name_record(&visit.cue.op, None);
        let what = if visit.cue.op.is_write() { "writes" } else { "lookups" };
        self.stations[slot].tally.count(format!("{what} {why}"));
    }
}

fn writers_of(reading: &Reading) -> Vec<UpdateId> {
    let values = reading.view().into_iter().flat_map(|view| view.fields.values().flatten());
    let mut writers: Vec<UpdateId> = values.filter_map(|value| value.by).collect();
    writers.sort_unstable();
    writers.dedup();
    writers
}

/// Without its advice, which may name a field.
fn cause(refusal: &Refusal) -> &'static str {
    match refusal {
        Refusal::Invalid(_) => "invalid",
        Refusal::TooLarge(_) => "too large",
        Refusal::Full => "the device was full",
        Refusal::CatchingUp => "the device was catching up",
        Refusal::Busy => "the device was busy",
        _ => "not allowed there",
    }
}
