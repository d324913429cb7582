//! How code in the same process asks things of a running device.

use std::sync::Arc;
use std::time::Duration;

use floodline_api::{Reply, Request, Response, Session, Stage, TimeEstimate, UpdateId};
use floodline_disk::DiskError;
use floodline_fleet::{Claims, Enrolment, Fleet};
use floodline_replica::{Enrolled, Replica, SearchAhead, Touched, Touches};
use tokio::sync::{Semaphore, broadcast, mpsc, oneshot};

use crate::admission::{Admission, Overloaded};
use crate::field::Reachability;
use crate::joining::{Code, Invitation, InviteError, OpenInvitation, Reception};
use crate::last_heard::LastHeard;
use crate::time::SharedTime;
use crate::{Bell, DeskRows};

/// Why a device could give no answer at all. A write that gets this may or may not have been made: retry it with
/// the same key.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error("the device has stopped: start it again")]
    Stopped,
    #[error("{}", crate::FolderError::Locked(floodline_api::Protection::Revoked))]
    Revoked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The device's log has grown, so a search may find more than before.
    News,
    /// One of this device's writes has reached a further stage.
    Staged { update: UpdateId, stage: Stage },
}

pub(crate) type Answer<T> = oneshot::Sender<Result<T, Unavailable>>;
/// Is told whether the sync that followed a piece of work succeeded.
pub(crate) type AfterSync = Box<dyn FnOnce(Result<(), Unavailable>)>;
pub(crate) type Work = Box<dyn FnOnce(Result<&mut Replica, Unavailable>) -> Option<AfterSync> + Send>;

pub(crate) enum Errand {
    /// With its number, if it is one of the lab's calls.
    Request(Box<Request>, Option<Session>, Answer<Response>, Option<u64>),
    /// A read that gives way to all other work.
    Background(Box<Request>, Option<Session>, Answer<Response>),
    /// One of the lab's calls was refused before it could become a request.
    TurnedAway(u64),
    Work(Work),
    Stop,
}

/// Cheap to clone. Its futures work on any async runtime.
#[derive(Clone)]
pub struct Handle {
    pub(crate) errands: mpsc::Sender<Errand>,
    pub(crate) events: broadcast::Sender<Event>,
    pub(crate) changes: broadcast::Sender<crate::Changes>,
    pub(crate) touches: Touches,
    pub(crate) bell: Bell,
    pub(crate) time: SharedTime,
    pub(crate) enrolment: Arc<Enrolment>,
    pub(crate) accounts_turn: Arc<tokio::sync::Mutex<()>>,
    pub(crate) keyring: crate::Keyring,
    pub(crate) access: crate::Access,
    pub(crate) reception: Arc<Reception>,
    pub(crate) last_heard: LastHeard,
    pub(crate) reachability: Reachability,
    pub(crate) runtime: tokio::runtime::Handle,
    pub(crate) search_ahead: SearchAhead,
    /// One permit for each core that searches may use.
    pub(crate) cores: Arc<Semaphore>,
    pub(crate) is_background: bool,
    pub(crate) admission: Option<Arc<Admission>>,
}

impl Handle {
    /// `session` is the one from this client's latest response, if it has had one.
    pub async fn request(&self, request: Request, session: Option<Session>) -> Result<Response, Unavailable> {
        self.call(request, session, None).await
    }

    pub(crate) async fn call(
        &self,
        request: Request,
        session: Option<Session>,
        number: Option<u64>,
    ) -> Result<Response, Unavailable> {
        if request != Request::Status {
            self.check_not_revoked()?;
        }
        if let Request::Search(search) = &request
            && let Some(work) = self.search_ahead.work_for(search)
        {
            let _core = self.cores.acquire().await;
            self.runtime.spawn_blocking(work).await.map_err(|_| Unavailable::Stopped)?;
        }
        let (answer, answered) = oneshot::channel();
        let errand = match self.is_background && number.is_none() && crate::device::only_reads(&request) {
            true => Errand::Background(Box::new(request), session, answer),
            false => Errand::Request(Box::new(request), session, answer, number),
        };
        self.send(errand).await?;
        let mut response = answered.await.unwrap_or(Err(Unavailable::Stopped))?;
        match &mut response.result {
            Ok(Reply::Status(status)) => {
                status.failed_links.extend(self.reachability.failed_links(tokio::time::Instant::now()));
                if number.is_none() {
                    (status.protection, status.key_trouble) = self.keyring.outlook();
                }
            }
            Ok(Reply::Overview(overview)) if number.is_none() => {
                let known = self.devices().await?.into_iter().filter(|known| known.is_unprotected);
                overview.unprotected = known.map(|known| known.enrolled.name).collect();
            }
            _ => {}
        }
        Ok(response)
    }

    fn check_not_revoked(&self) -> Result<(), Unavailable> {
        if self.keyring.is_revoked() { Err(Unavailable::Revoked) } else { Ok(()) }
    }

    /// Does `work` for a visitor, such as making a page, when its turn comes. An overloaded shelter refuses it after a
    /// second, without beginning it. Writes must not go through this. It needs a tokio runtime.
    pub async fn in_turn<T>(&self, work: impl Future<Output = T>) -> Result<T, Overloaded> {
        match &self.admission {
            Some(admission) => admission.run(work).await,
            None => Ok(work.await),
        }
    }

    /// A handle whose reads give way to links, writes and all other clients. They have the replica's thread whenever it
    /// is idle, and a twentieth of its time otherwise.
    pub fn in_background(&self) -> Self {
        Self { is_background: true, ..self.clone() }
    }

    /// A subscriber that falls behind is told that it has lagged, which it should take as [`Event::News`].
    pub fn subscribe(&self) -> broadcast::Receiver<Event> {
        self.events.subscribe()
    }

    /// A follower that is told that it has lagged must read the records again.
    pub fn follow_changes(&self) -> broadcast::Receiver<crate::Changes> {
        self.changes.subscribe()
    }

    /// As [`Touches::take`]. Only one part of a process can follow these.
    pub fn take_touched(&self) -> Option<Touched> {
        self.touches.take()
    }

    /// The devices whose certificates the replica has.
    pub async fn enrolled(&self) -> Result<Vec<Enrolled>, Unavailable> {
        self.with_replica(|replica| replica.devices()).await
    }

    /// Reads and changes the rows that the desk keeps on this device, atomically, and returns once that is synced.
    /// `work` runs on the replica's thread, so it must be quick.
    pub async fn desk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut DeskRows) -> T + Send + 'static,
    ) -> Result<T, Unavailable> {
        self.check_not_revoked()?;
        self.with_replica(|replica| work(&mut DeskRows(replica.disk()))).await
    }

    /// Returns what `work` does, but only once the disk has been synced after it.
    pub(crate) async fn with_replica<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Replica) -> T + Send + 'static,
    ) -> Result<T, Unavailable> {
        let (answer, answered) = oneshot::channel();
        let work: Work = Box::new(move |replica| match replica.map(work) {
            Ok(value) => Some(Box::new(move |synced| drop(answer.send(synced.map(|()| value))))),
            Err(error) => {
                let _ = answer.send(Err(error));
                None
            }
        });
        self.send(Errand::Work(work)).await?;
        answered.await.unwrap_or(Err(Unavailable::Stopped))
    }

    /// At a shelter that has been delegated: a code with which that many volunteers' handhelds can [`crate::join`].
    pub fn invite(&self, lifetime: Duration, devices: u32) -> Result<Invitation, InviteError> {
        self.reception.invite(self, lifetime, devices)
    }

    pub fn may_invite(&self) -> Result<(), InviteError> {
        self.reception.delegation(self).map(drop)
    }

    pub fn open_invitations(&self) -> Vec<OpenInvitation> {
        self.reception.open_invitations()
    }

    /// The code admits nobody from now on. Returns whether this shelter knows it.
    pub fn end_invitation(&self, code: Code) -> bool {
        self.reception.end(code)
    }

    /// The device's best estimate of the time.
    pub fn now(&self) -> floodline_record::Timestamp {
        floodline_record::Timestamp(self.time().best)
    }

    /// What time it is, and how far that is in doubt. A clock that has just been set is noticed at the next request.
    pub fn time(&self) -> TimeEstimate {
        self.time.now()
    }

    /// Who this device is.
    pub fn claims(&self) -> &Claims {
        &self.enrolment.certificate.claims
    }

    pub fn fleet(&self) -> &Fleet {
        &self.enrolment.fleet
    }

    /// Whether this is the token in the data folder. The time taken says nothing of how near it was.
    pub fn is_token(&self, candidate: &str) -> bool {
        self.access.is_own(candidate)
    }

    /// For pages that check a request's token against its scope.
    pub fn access(&self) -> &crate::Access {
        &self.access
    }

    /// Completes when the device has stopped, whether it was asked to or not.
    pub async fn stopped(&self) {
        self.errands.closed().await;
    }

    /// Runs a task that the device cannot do without. If it panics the device stops, rather than run on looking healthy.
    pub fn spawn_vital(&self, task: impl Future<Output = ()> + Send + 'static) {
        let (task, handle) = (tokio::spawn(task), self.clone());
        tokio::spawn(async move {
            if task.await.is_err_and(|error| error.is_panic()) {
                let _ = handle.send(Errand::Stop).await;
            }
        });
    }

    pub(crate) async fn send(&self, errand: Errand) -> Result<(), Unavailable> {
        self.errands.send(errand).await.map_err(|_| Unavailable::Stopped)?;
        self.bell.ring();
        Ok(())
    }
}
