//! The thread that owns the replica.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use floodline_api::Response;
use floodline_disk::DiskError;
use floodline_fleet::Enrolment;
use floodline_replica::{Action, Options, Replica, Ticket};
use floodline_store::{OpenError, Settings, Store};
use tokio::sync::{broadcast, mpsc};

use crate::handle::{AfterSync, Answer, Errand};
use crate::{Bell, Event, Surroundings, Unavailable, recovery};

/// How many clients may wait for the next turn, and so how many one sync can serve.
pub const MAX_ERRANDS: usize = 256;
/// A disk that has failed is not tried more often than this.
const REOPEN_EVERY: Duration = Duration::from_secs(1);

pub struct Device {
    pub folder: PathBuf,
    pub settings: Settings,
    pub enrolment: Enrolment,
    pub options: Options,
    pub surroundings: Box<dyn Surroundings>,
    pub bell: Bell,
    pub clock_ahead: Arc<AtomicI64>,
    pub errands: mpsc::Receiver<Errand>,
    pub events: broadcast::Sender<Event>,
}

/// The clients that one replica has yet to answer.
#[derive(Default)]
struct Clients {
    requests: HashMap<Ticket, (Answer<Response>, Option<u64>)>,
    work: Vec<AfterSync>,
}

impl Device {
    /// Runs until it is told to stop. A disk that fails costs the replica, and another is opened.
    pub fn run(mut self, store: Store) {
        let mut opened = Ok(store);
        loop {
            let since = Instant::now();
            let failure = match opened.map(|store| self.serve(store)) {
                Ok(Ok(())) => return,
                Ok(Err(failure)) | Err(OpenError::Disk(failure)) => failure,
                Err(other) => DiskError::Failed(other.to_string()),
            };
            tracing::error!(%failure, "the disk has failed");
            self.surroundings.reset(&failure);
            if self.refuse_until(since + REOPEN_EVERY, &failure).is_break() {
                return;
            }
            opened = recovery::reopen(&self.folder, self.settings, &failure);
        }
    }

    fn serve(&mut self, store: Store) -> Result<(), DiskError> {
        let (enrolment, options, now) = (self.enrolment.clone(), self.options.clone(), self.surroundings.now());
        let mut replica = Replica::open(enrolment, Box::new(store), options, crate::random(), now)?;
        let mut clients = Clients::default();
        loop {
            match self.turn(&mut replica, &mut clients) {
                Ok(ControlFlow::Continue(())) => self.bell.wait(self.surroundings.patience(replica.next_wake())),
                Ok(ControlFlow::Break(())) => return Ok(()),
                Err(failure) => {
                    let unavailable = Unavailable::Disk(failure.clone());
                    clients.requests.into_values().for_each(|(answer, _)| drop(answer.send(Err(unavailable.clone()))));
                    clients.work.into_iter().for_each(|tell| tell(Err(unavailable.clone())));
                    return Err(failure);
                }
            }
        }
    }

    fn turn(&mut self, replica: &mut Replica, clients: &mut Clients) -> Result<ControlFlow<()>, DiskError> {
        let mut flow = ControlFlow::Continue(());
        if self.errands.is_empty() || !self.surroundings.gives_way() {
            self.surroundings.deliver(replica);
        }
        self.clock_ahead.store(self.surroundings.clock_ahead(), Ordering::Relaxed);
        // Whoever sends an errand rings afterwards, so any that come later get a turn of their own.
        let (mut waiting, mut calls_due) = (self.errands.len(), self.surroundings.calls_due());
        while let Some(errand) = match (waiting, calls_due) {
            (0, 0) => None,
            (_, 0) => self.errands.try_recv().ok(),
            _ => self.errands.blocking_recv(),
        } {
            waiting = waiting.saturating_sub(1);
            match errand {
                Errand::Request(request, session, answer, call) => {
                    calls_due = calls_due.saturating_sub(call.iter().len());
                    clients.requests.insert(replica.request(request, session.as_ref()), (answer, call));
                }
                Errand::TurnedAway(call) => {
                    calls_due = calls_due.saturating_sub(1);
                    self.surroundings.answered(call);
                }
                Errand::Work(work) => clients.work.extend(work(Ok(replica))),
                Errand::Stop => flow = ControlFlow::Break(()),
            }
        }

        let actions = replica.poll()?;

        clients.work.drain(..).for_each(|tell| tell(Ok(())));
        for action in actions {
            match action {
                Action::Respond { ticket, response } => {
                    if let Some((answer, call)) = clients.requests.remove(&ticket) {
                        let _ = answer.send(Ok(response));
                        call.into_iter().for_each(|call| self.surroundings.answered(call));
                    }
                    continue;
                }
                Action::Staged { update, stage } => drop(self.events.send(Event::Staged { update, stage })),
                Action::News => drop(self.events.send(Event::News)),
                _ => {}
            }
            self.surroundings.act(action);
        }
        self.surroundings.transmit(replica)?;
        Ok(flow)
    }

    fn refuse_until(&mut self, deadline: Instant, failure: &DiskError) -> ControlFlow<()> {
        loop {
            while let Ok(errand) = self.errands.try_recv() {
                match errand {
                    Errand::Request(_, _, answer, _) => drop(answer.send(Err(failure.clone().into()))),
                    Errand::TurnedAway(_) => {}
                    Errand::Work(work) => drop(work(Err(failure.clone().into()))),
                    Errand::Stop => return ControlFlow::Break(()),
                }
            }
            match deadline.checked_duration_since(Instant::now()) {
                Some(left) => self.bell.wait(Some(left)),
                None => return ControlFlow::Continue(()),
            }
        }
    }
}
