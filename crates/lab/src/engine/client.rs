//! The one client at each device: its requests, its session, and the stages of its writes.

use std::collections::{BTreeMap, VecDeque};

use floodline_api::{Refusal, Reply, Request, Response, Session, Stage, UpdateId};
use floodline_replica::Ticket;

use super::island::{Island, Slot};
use super::lookout::Look;
use crate::device::Call;
use crate::observer::{Asker, Happening};
use crate::outcome::Write;

/// Why a request was made.
#[derive(Clone, Copy)]
pub enum Errand {
    Visit(u64),
    Look(Look),
    Stage(UpdateId),
    Status,
    Meter { in_pass: bool },
}

#[derive(Default)]
pub struct Client {
    /// The person's, so it outlives any fault.
    pub session: Option<Session>,
    tickets: u64,
    pending: BTreeMap<Ticket, Errand>,
    /// Measurements that wait their turn.
    backlog: VecDeque<(Errand, Request)>,
    /// How many are going on now.
    pub short_passes: u32,
}

/// The lab holds back its measurements beyond this many requests, so that it never makes a device busy.
const MAX_PENDING: usize = 16;

impl Island<'_> {
    /// The device must be up.
    pub fn ask(&mut self, slot: Slot, errand: Errand, request: Request) {
        let client = &mut self.stations[slot].client;
        client.tickets += 1;
        let (ticket, session) = (Ticket(client.tickets), client.session.clone());
        client.pending.insert(ticket, errand);
        let asker = if matches!(errand, Errand::Visit(_)) { Asker::Person } else { Asker::Lab };
        self.observe(slot, Happening::Request { ticket, request: &request, session: session.as_ref(), asker });
        self.stations[slot].calls.push(Call { ticket, request, session });
        self.rouse(slot);
    }

    pub fn measure(&mut self, slot: Slot, errand: Errand, request: Request) {
        self.stations[slot].client.backlog.push_back((errand, request));
        self.work_off_backlog(slot);
    }

    fn work_off_backlog(&mut self, slot: Slot) {
        while self.stations[slot].client.pending.len() < MAX_PENDING
            && let Some((errand, request)) = self.stations[slot].client.backlog.pop_front()
        {
            self.ask(slot, errand, request);
        }
    }

    pub fn answered(&mut self, slot: Slot, ticket: Ticket, response: Response) {
        self.observe(slot, Happening::Response { ticket, response: &response });
        let station = &mut self.stations[slot];
        let Some(errand) = station.client.pending.remove(&ticket) else { return };
        // If a device that is behind handed back an older token, it would be believed next time.
        let behind = match &response.result {
            Ok(Reply::Status(status)) => status.catching_up,
            result => *result == Err(Refusal::CatchingUp),
        };
        if !behind {
            station.client.session = Some(response.session.clone());
        }
        match (errand, &response.result) {
            (Errand::Visit(visit), _) => self.visit_answered(slot, visit, response),
            (Errand::Look(look), _) => self.look_answered(slot, look, response.result.ok()),
            (Errand::Stage(update), Ok(Reply::Stage(stage))) => station.tally.confirm_stage(update, *stage, self.now),
            (Errand::Status, Ok(Reply::Status(status))) => station.tally.note_status(status),
            (Errand::Meter { in_pass }, Ok(Reply::Status(status))) => {
                station.tally.meter.read(status.contact_traffic, in_pass)
            }
            (Errand::Stage(_) | Errand::Status | Errand::Meter { .. }, _) => {}
        }
        self.work_off_backlog(slot);
    }

    /// The device has been killed, and will answer none of them.
    pub fn abandon_requests(&mut self, slot: Slot) {
        let client = &mut self.stations[slot].client;
        let backlog = std::mem::take(&mut client.backlog).into_iter().map(|(errand, _)| errand);
        for errand in std::mem::take(&mut client.pending).into_values().chain(backlog) {
            match errand {
                Errand::Visit(visit) => self.retry_later(slot, visit),
                Errand::Look(look) => self.look_answered(slot, look, None),
                Errand::Stage(_) | Errand::Status | Errand::Meter { .. } => {}
            }
        }
    }

    pub fn ask_status(&mut self, slot: Slot) {
        self.ask(slot, Errand::Status, Request::Status);
    }

    /// A probe's stage counts only once the device has said it to a client.
    pub fn note_stage(&mut self, slot: Slot, update: UpdateId, stage: Stage) {
        self.observe(slot, Happening::Staged { update, stage });
        let tally = &mut self.stations[slot].tally;
        if tally.writes.get(&update).is_some_and(|write| write.probe.is_some()) {
            self.measure(slot, Errand::Stage(update), Request::Stage(update));
        } else {
            tally.confirm_stage(update, stage, self.now);
        }
    }

    /// After a restart, in case one was reached as the device went down.
    pub fn ask_probes_stages(&mut self, slot: Slot) {
        self.ask_stages(slot, |write| write.probe.is_some() && write.custodied.is_none());
    }

    fn ask_stages(&mut self, slot: Slot, wanted: impl Fn(&Write) -> bool) {
        let writes = self.stations[slot].tally.writes.iter();
        for update in writes.filter(|(_, write)| wanted(write)).map(|(update, _)| *update).collect::<Vec<_>>() {
            self.measure(slot, Errand::Stage(update), Request::Stage(update));
        }
    }

    pub fn take_last_measurements(&mut self, slot: Slot) {
        if self.stations[slot].is_up() {
            self.ask_status(slot);
            self.ask_stages(slot, |write| write.lasting.is_none());
            self.search_again(slot);
        }
    }
}
