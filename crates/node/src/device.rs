//! The thread that owns the replica.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use floodline_api::{Request, Session};
use floodline_disk::{Disk, DiskError, Table};
use floodline_replica::{Action, Options, Refusals, Replica, Ticket};
use floodline_store::{IntactRows, OpenError, OpenFiles, Store};
use tokio::sync::{broadcast, mpsc};

use crate::background::Background;
use crate::group_commit::GroupCommit;
use crate::handle::{AfterSync, Answer, Errand};
use crate::last_heard::LastHeard;
use crate::log_reserve::LogReserve;
use crate::recovery::StoreFolder;
use crate::revocation::RevocationWatch;
use crate::turns::Turns;
use crate::unsaved::{Unsaved, restore_notices};
use crate::{Bell, Changes, DeskRows, Event, Surroundings};

/// How many clients may wait for the next turn, and so how many one sync can serve.
pub const MAX_ERRANDS: usize = 256;
/// A disk that has failed is not tried more often than this.
const REOPEN_EVERY: Duration = Duration::from_secs(1);
/// Each time that a disk which seemed to have room is full again at once, the wait doubles, up to this.
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_secs(16);
/// Reads wait while the store is tried again, so they are served for at least this many times as long as that took.
const SERVING_PER_TRY: u32 = 10;
/// A failure is persistent once it has come this many times, over at least this long, with no longer break than that.
const PERSISTENT: (u32, Duration, Duration) = (5, Duration::from_secs(600), Duration::from_secs(3600));

/// More than the writes that clients try again at one time.
const MAX_REFUSED_KEYS: usize = 256;

pub struct Device {
    pub folder: StoreFolder,
    pub options: Options,
    pub mementos: Option<crate::mementos::Mementos>,
    pub surroundings: Box<dyn Surroundings>,
    pub bell: Bell,
    pub time: crate::time::SharedTime,
    pub errands: mpsc::Receiver<Errand>,
    pub events: broadcast::Sender<Event>,
    pub changes: broadcast::Sender<Changes>,
    pub touches: floodline_replica::Touches,
    pub last_heard: LastHeard,
    /// Reads that one replica did not answer, for the next.
    pub carried_over: Vec<Errand>,
    pub unrepaired: Option<Unrepaired>,
    pub revocation: Option<RevocationWatch>,
    /// The files of the store that was last open, until they are known to be in the folder.
    pub open_files: Option<OpenFiles>,
    /// The retry keys of the last writes that were refused for a full drive, the latest first.
    pub refused_keys: VecDeque<String>,
    pub is_stopping: bool,
}

/// What a device reads from while its store has no room for its repair.
pub struct Unrepaired {
    rows: IntactRows,
    /// It says what room is needed.
    refusal: DiskError,
}

impl Unrepaired {
    pub fn read(folder: &StoreFolder, shortage: OpenError) -> Result<Self, OpenError> {
        tracing::error!("{shortage}");
        Ok(Self { rows: folder.repair_in_memory()?, refusal: failure_of(shortage) })
    }
}

struct Client {
    answer: Answer<floodline_api::Response>,
    /// Its number, if it is one of the lab's calls.
    call: Option<u64>,
    /// The request, if it only reads, and so can be made again.
    read: Option<(Request, Option<Session>)>,
    /// The retry key, if it is a write that has one.
    key: Option<String>,
}

fn retry_key(request: &Request) -> Option<String> {
    match request {
        Request::Create(create) => create.key.clone(),
        Request::Edit(_, edit) => edit.key.clone(),
        _ => None,
    }
}

/// The clients that one replica has yet to answer.
#[derive(Default)]
struct Clients {
    requests: HashMap<Ticket, Client>,
    work: Vec<AfterSync>,
    turns: Turns<(Option<Session>, Client)>,
    background: Background<(Request, (Option<Session>, Client))>,
}

pub(crate) fn only_reads(request: &Request) -> bool {
    use Request::*;
    match request {
        Read(_) | Fetch(_) | Search(_) | List(_) | Links(_) | Marks { .. } => true,
        Stage(_) | Stranded { .. } | HeldBack { .. } | Status => true,
        Create(_) | Edit(..) | AcceptMarks | Release(_) | CarryOn | DeclareLost(_) | Revoke(_) | Locate(_) => false,
        Overview | Changes(_) | Erasures => true,
        Erasure(_) => false,
        Unscreened(request) => only_reads(request),
    }
}

impl Clients {
    fn ask(&mut self, replica: &mut Replica, request: Request, session: Option<Session>, client: Client) {
        let read = only_reads(&request).then(|| (request.clone(), session.clone()));
        let key = retry_key(&request);
        self.requests.insert(replica.request(request, session.as_ref()), Client { read, key, ..client });
    }
}

/// A run of failures of one kind.
struct Streak {
    kind: std::mem::Discriminant<DiskError>,
    count: u32,
    first: Instant,
    last: Instant,
}

impl Streak {
    fn goes_on_with(&self, failure: &DiskError, now: Instant) -> bool {
        self.kind == std::mem::discriminant(failure) && now - self.last <= PERSISTENT.2
    }

    /// Returns whether the failure is persistent. If so, the count starts again.
    fn note(streak: &mut Option<Self>, failure: &DiskError, now: Instant) -> bool {
        let kind = std::mem::discriminant(failure);
        let earlier = streak.take().filter(|it| it.goes_on_with(failure, now));
        let (count, first) = earlier.map_or((1, now), |it| (it.count + 1, it.first));
        *streak =
            (count < PERSISTENT.0 || now - first < PERSISTENT.1).then_some(Self { kind, count, first, last: now });
        streak.is_none()
    }
}

fn failure_of(error: OpenError) -> DiskError {
    match error {
        OpenError::Disk(failure) => failure,
        other => DiskError::Failed(other.to_string()),
    }
}

impl Device {
    /// Runs until it is told to stop. A disk that fails costs the replica, and another is opened.
    /// `store` is absent if the disk is full.
    pub fn run(mut self, store: Option<Store>) {
        self.serve_until_stopped(store);
        if let Err(error) = self.put_files_back() {
            tracing::error!(%error, "the store's files are not in the data folder");
        }
    }

    fn serve_until_stopped(&mut self, store: Option<Store>) {
        let (mut had_store, mut opened) = (self.unrepaired.is_some(), store.ok_or(DiskError::Full));
        let (mut last_try, mut fruitless) = (Duration::ZERO, 0);
        let (mut unsaved, mut streak, mut wait_for_room) = (Unsaved::default(), None, Duration::ZERO);
        loop {
            let since = Instant::now();
            had_store |= opened.is_ok();
            let Err(mut failure) = opened.and_then(|store| self.serve(store, &mut unsaved)) else { return };
            tracing::error!(%failure, "the disk has failed");
            // This must not wait, in case the process is killed. If it fails, `check_present` tries again and says why.
            let _ = self.put_files_back();
            self.surroundings.reset(&failure);
            let mut has_served_reads = false;
            if failure == DiskError::Full && self.surroundings.has_own_clock() && !self.is_stopping {
                let is_again = since.elapsed() < LONGEST_WAIT_FOR_ROOM;
                wait_for_room = (wait_for_room * 2 * u32::from(is_again)).clamp(REOPEN_EVERY, LONGEST_WAIT_FOR_ROOM);
                let least = wait_for_room.max(last_try * SERVING_PER_TRY * u32::from(self.unrepaired.is_some()));
                match self.serve_reads(&unsaved, least, had_store) {
                    Ok(()) => has_served_reads = true,
                    Err(worse) => failure = worse,
                }
            }
            if failure != DiskError::Full || self.unrepaired.is_some() {
                // A repair may change the rows that these were made from.
                unsaved = Unsaved::default();
            }
            let is_repeated = streak.as_ref().is_some_and(|it: &Streak| it.goes_on_with(&failure, Instant::now()));
            if !is_repeated {
                fruitless = 0;
            }
            // Requests wait for the repair of new damage, but not for ever if the same damage keeps coming back.
            let is_new_damage =
                matches!(failure, DiskError::Damaged(_)) && self.surroundings.has_own_clock() && !is_repeated;
            if !(has_served_reads || is_new_damage) || self.is_stopping {
                self.refuse_until(since + REOPEN_EVERY, &failure);
            }
            if self.is_stopping {
                return;
            }
            let is_persistent = Streak::note(&mut streak, &failure, Instant::now());
            let began = Instant::now();
            self.unrepaired.take_if(|store| store.rows.reads_files());
            let reopened = self
                .check_present(had_store)
                .and_then(|()| self.folder.reopen(&failure, is_persistent, &mut fruitless));
            opened = self.note_reopening(reopened).map_err(failure_of);
            last_try = began.elapsed();
        }
    }

    /// A store that has no room for its repair is served as one on a full drive is.
    fn note_reopening(&mut self, reopened: Result<Store, OpenError>) -> Result<Store, OpenError> {
        match reopened {
            Ok(_) => self.unrepaired = None,
            Err(shortage @ OpenError::NoRoomToRepair { .. }) if self.surroundings.has_own_clock() => {
                if self.unrepaired.is_none() {
                    self.unrepaired = Some(Unrepaired::read(&self.folder, shortage)?);
                }
                return Err(DiskError::Full.into());
            }
            Err(_) => {}
        }
        reopened
    }

    fn put_files_back(&mut self) -> Result<(), OpenError> {
        self.open_files.iter().try_for_each(OpenFiles::put_back)?;
        self.open_files = None;
        Ok(())
    }

    /// If its drive has been unmounted, an empty store would be made in the folder beneath.
    fn check_present(&mut self, had_store: bool) -> Result<(), OpenError> {
        self.put_files_back()?;
        if had_store && !floodline_store::exists(&self.folder.path)? {
            return Err(OpenError::Gone(self.folder.path.clone()));
        }
        Ok(())
    }

    fn open_replica(&mut self, disk: Box<dyn Disk>, is_read_only: bool) -> Result<Replica, DiskError> {
        let mementos = self.mementos.as_ref().map(|it| it.read()).unwrap_or_default();
        let (options, now) = (Options { is_read_only, mementos, ..self.options.clone() }, self.surroundings.now());
        let disk = self.touches.watch(disk);
        let mut replica = Replica::open(self.folder.enrolment.clone(), disk, options, crate::random(), now)?;
        self.last_heard.open(&DeskRows(replica.disk()));
        Ok(replica)
    }

    fn serve(&mut self, mut store: Store, unsaved: &mut Unsaved) -> Result<(), DiskError> {
        self.open_files = Some(store.open_files());
        unsaved.apply_to(&self.folder.path, &mut store);
        restore_notices(&self.folder.path, &mut store).map_err(|error| failure_of(error.into()))?;
        let mut reserve = self.log_reserve();
        let is_restored = reserve.restore(&mut store).is_ok();
        let commits = GroupCommit::default();
        let (mut replica, mut clients) =
            (self.open_replica(Box::new(commits.over(store, self.surroundings.pulse())), false)?, Clients::default());
        std::mem::take(unsaved).lower_flag(&self.folder.path, &mut replica).map_err(failure_of)?;
        if is_restored && self.surroundings.has_own_clock() {
            reserve.renew();
        }
        loop {
            let turned = self.turn(&mut replica, &mut clients, &commits).and_then(|()| match self.is_stopping {
                true => Ok(()),
                false => self.rest(&mut replica, &mut clients, &commits),
            });
            if let Err(failure) = turned {
                self.dismiss(clients, &failure);
                return Err(failure);
            } else if self.is_stopping {
                return Ok(());
            }
        }
    }

    fn log_reserve(&self) -> LogReserve {
        LogReserve::in_folder(&self.folder.path, crate::store_key(&self.folder.enrolment), self.folder.settings.cap)
    }

    /// Between two turns, serves one background request if it may, and otherwise sleeps until there is work.
    fn rest(&mut self, replica: &mut Replica, clients: &mut Clients, commits: &GroupCommit) -> Result<(), DiskError> {
        let patience = self.surroundings.patience(replica.next_wake()).into_iter().chain(commits.due_in()).min();
        let (began, is_busy) = (Instant::now(), self.bell.has_rung() || patience == Some(Duration::ZERO));
        let Some((request, (session, client))) = clients.background.take(began, is_busy) else {
            self.bell.wait(patience);
            return Ok(());
        };
        // The links have no part in this turn, so its whole length is the request's cost.
        self.surroundings.gives_way();
        clients.ask(replica, request, session, client);
        self.answer(replica, clients, commits)?;
        clients.background.note_served(began, began.elapsed());
        self.bell.wait(Some(Duration::ZERO));
        Ok(())
    }

    /// Answers reads from a full disk, and hands its data over, for at least `least` and until the drive has some room.
    fn serve_reads(&mut self, unsaved: &Unsaved, least: Duration, had_store: bool) -> Result<(), DiskError> {
        let mut next_look = Instant::now() + least;
        'opening: loop {
            self.check_present(had_store).map_err(failure_of)?;
            let folder = &self.folder.path;
            let (mut disk, _lock): (Box<dyn Disk>, _) = match &self.unrepaired {
                Some(Unrepaired { rows, .. }) => {
                    let lock = floodline_store::lock(&self.folder.path).map_err(failure_of)?;
                    (Box::new(unsaved.over(folder, rows.clone())), Some(lock))
                }
                None => {
                    let store = self.folder.open_read_only().map_err(failure_of)?;
                    self.open_files = Some(store.open_files());
                    (Box::new(unsaved.over(folder, store)), None)
                }
            };
            restore_notices(folder, &mut *disk)
                .and_then(|()| unsaved.raise_flag(folder))
                .map_err(|error| failure_of(error.into()))?;
            let mut reserve = self.log_reserve();
            // Events that do not fit stay in the reserve.
            let _ = reserve.restore(&mut *disk);
            let (mut replica, mut clients) = (self.open_replica(disk, true)?, Clients::default());
            loop {
                let turned = self.read_only_turn(&mut replica, &mut clients, unsaved, &mut reserve);
                if turned != Ok(true) {
                    self.dismiss(clients, turned.as_ref().err().unwrap_or(&DiskError::Full));
                    self.surroundings.reset(&DiskError::Full);
                    turned?;
                    continue 'opening;
                }
                let is_due = Instant::now() >= next_look;
                if self.is_stopping || (is_due && floodline_store::has_space(&self.folder.path)) {
                    self.dismiss(clients, &DiskError::Full);
                    self.surroundings.reset(&DiskError::Full);
                    return Ok(());
                } else if is_due {
                    next_look = Instant::now() + REOPEN_EVERY;
                }
                let wake = self.surroundings.patience(replica.next_wake());
                self.bell.wait(Some(wake.unwrap_or(Duration::MAX).min(next_look - Instant::now())));
            }
        }
    }

    /// Returns false if the replica must be dropped, since it has made a change that its disk refused.
    fn read_only_turn(
        &mut self,
        replica: &mut Replica,
        clients: &mut Clients,
        unsaved: &Unsaved,
        reserve: &mut LogReserve,
    ) -> Result<bool, DiskError> {
        self.surroundings.deliver(replica);
        let refusal = self.unrepaired.as_ref().map_or(DiskError::Full, |store| store.refusal.clone());
        for _ in 0..self.carried_over.len() + self.errands.len() {
            match self.carried_over.pop().or_else(|| self.errands.try_recv().ok()) {
                Some(Errand::Request(request, session, answer, call))
                    if only_reads(&request) || (*request == Request::CarryOn && replica.waits_after_repair()) =>
                {
                    clients.ask(replica, *request, session, Client { answer, call, read: None, key: None });
                }
                Some(Errand::Background(request, session, answer)) => {
                    clients.ask(replica, *request, session, Client { answer, call: None, read: None, key: None });
                }
                Some(Errand::Work(work)) => match unsaved.refuse_during(|| work(Ok(replica))) {
                    (tell, refused) if refused.is_empty() => match reserve.keep(unsaved.take_events()) {
                        Ok(()) => clients.work.extend(tell),
                        Err(failure) => tell.into_iter().for_each(|tell| tell(Err(failure.clone().into()))),
                    },
                    (tell, refused) => {
                        tell.into_iter().for_each(|tell| tell(Err(refusal.clone().into())));
                        if refused != [Table::Desk].into() {
                            return Ok(false);
                        }
                    }
                },
                errand => errand.into_iter().for_each(|errand| self.refuse(errand, &refusal)),
            }
        }
        let actions = replica.poll()?;
        unsaved.keep_notices(&self.folder.path);
        self.revocation.iter_mut().for_each(|revocation| revocation.follow(replica.disk()));
        self.act(actions, clients);
        self.surroundings.transmit(replica).map(|()| true)
    }

    /// A full disk fails only writes, and damage is repaired, so reads wait for the next replica.
    fn dismiss(&mut self, mut clients: Clients, failure: &DiskError) {
        // A commit that failed may still have reached the file, and a repair may change any record.
        let _ = self.changes.send(Changes::Missed);
        let _ = self.events.send(Event::News);
        let put_off = clients.turns.take(true).into_iter().chain(clients.background.take_all());
        let put_off = put_off.map(|(request, (session, client))| Client { read: Some((request, session)), ..client });
        for Client { answer, call, read, key } in clients.requests.into_values().chain(put_off) {
            if read.is_none() {
                self.note_refused_write(key, failure);
            }
            match read.filter(|_| matches!(failure, DiskError::Full | DiskError::Damaged(_))) {
                Some((request, session)) => {
                    self.carried_over.push(Errand::Request(Box::new(request), session, answer, call))
                }
                None => drop(answer.send(Err(failure.clone().into()))),
            }
        }
        clients.work.into_iter().for_each(|tell| tell(Err(failure.clone().into())));
    }

    fn turn(&mut self, replica: &mut Replica, clients: &mut Clients, commits: &GroupCommit) -> Result<(), DiskError> {
        if (self.errands.is_empty() && clients.turns.is_empty()) || !self.surroundings.gives_way() {
            self.surroundings.deliver(replica);
        }
        self.time.set(replica.time(), self.surroundings.clock_ahead());
        // Whoever sends an errand rings afterwards, so any that come later get a turn of their own.
        let (mut waiting, mut calls_due) =
            (self.carried_over.len() + self.errands.len(), self.surroundings.calls_due());
        while let Some(errand) = match (waiting, calls_due) {
            (0, 0) => None,
            (_, 0) => self.carried_over.pop().or_else(|| self.errands.try_recv().ok()),
            _ => self.errands.blocking_recv(),
        } {
            waiting = waiting.saturating_sub(1);
            match errand {
                Errand::Request(request, session, answer, call) => {
                    calls_due = calls_due.saturating_sub(call.iter().len());
                    let client = Client { answer, call, read: None, key: None };
                    match self.surroundings.has_own_clock() {
                        true => clients.turns.push(*request, (session, client)),
                        // The lab decides what each turn has.
                        false => clients.ask(replica, *request, session, client),
                    }
                }
                Errand::Background(request, session, answer) => {
                    clients
                        .background
                        .push((*request, (session, Client { answer, call: None, read: None, key: None })));
                }
                Errand::TurnedAway(call) => {
                    calls_due = calls_due.saturating_sub(1);
                    self.surroundings.answered(call);
                }
                Errand::Work(work) => clients.work.extend(work(Ok(replica))),
                Errand::Stop => self.is_stopping = true,
            }
        }
        for (request, (session, client)) in clients.turns.take(self.is_stopping) {
            clients.ask(replica, request, session, client);
        }
        if !clients.turns.is_empty() {
            self.bell.ring();
        }

        self.last_heard.save(&mut DeskRows(replica.disk()), crate::wall_clock(), self.is_stopping);
        self.answer(replica, clients, commits)
    }

    /// Has the replica act on what it has been given, and passes on what it says.
    fn answer(&mut self, replica: &mut Replica, clients: &mut Clients, commits: &GroupCommit) -> Result<(), DiskError> {
        let actions = if self.surroundings.ignores_events() {
            let mut actions = commits.putting_off(|| replica.poll())?;
            actions.retain(|action| self.has_an_audience(action));
            actions
        } else {
            replica.poll()?
        };
        if !actions.is_empty() || !clients.work.is_empty() || self.is_stopping {
            replica.disk().commit()?;
        }
        self.revocation.iter_mut().for_each(|revocation| revocation.follow(replica.disk()));
        self.act(actions, clients);
        self.surroundings.transmit(replica)
    }

    fn has_an_audience(&self, action: &Action) -> bool {
        match action {
            Action::Staged { .. } => self.events.receiver_count() > 0,
            Action::News(_) | Action::Erasures => self.events.receiver_count() + self.changes.receiver_count() > 0,
            _ => true,
        }
    }

    /// The disk has been synced.
    fn act(&mut self, actions: Vec<Action>, clients: &mut Clients) {
        self.mementos.iter().for_each(|mementos| mementos.save(&actions));
        clients.work.drain(..).for_each(|tell| tell(Ok(())));
        for action in actions {
            self.touches.note(&action);
            self.last_heard.note(&action, crate::wall_clock());
            match action {
                Action::Respond { ticket, response } => {
                    if let Some(Client { answer, call, .. }) = clients.requests.remove(&ticket) {
                        let _ = answer.send(Ok(response));
                        call.into_iter().for_each(|call| self.surroundings.answered(call));
                    }
                    continue;
                }
                Action::Staged { update, stage } => drop(self.events.send(Event::Staged { update, stage })),
                Action::News(ref updates) => {
                    Changes::written(updates).for_each(|changes| _ = self.changes.send(changes));
                    let _ = self.events.send(Event::News);
                }
                Action::Erasures => drop(self.changes.send(Changes::Erasures)),
                _ => {}
            }
            self.surroundings.act(action);
        }
    }

    /// The replica never sees such a write, or is dropped along with it. Clients try again, and that is the same write.
    fn note_refused_write(&mut self, key: Option<String>, failure: &DiskError) {
        let is_for_lack_of_room = *failure == DiskError::Full || self.unrepaired.is_some();
        if is_for_lack_of_room && key.as_ref().is_none_or(|key| !self.refused_keys.contains(key)) {
            self.options.refusals.iter().for_each(Refusals::note_write);
            self.refused_keys.truncate(MAX_REFUSED_KEYS - 1);
            key.into_iter().for_each(|key| self.refused_keys.push_front(key));
        }
    }

    fn refuse(&mut self, errand: Errand, failure: &DiskError) {
        if let Errand::Request(request, ..) = &errand
            && !only_reads(request)
        {
            self.note_refused_write(retry_key(request), failure);
        }
        match errand {
            Errand::Request(_, _, answer, _) | Errand::Background(_, _, answer) => {
                drop(answer.send(Err(failure.clone().into())));
            }
            Errand::TurnedAway(_) => {}
            Errand::Work(work) => drop(work(Err(failure.clone().into()))),
            Errand::Stop => self.is_stopping = true,
        }
    }

    fn refuse_until(&mut self, deadline: Instant, failure: &DiskError) {
        loop {
            while let Some(errand) = self.carried_over.pop().or_else(|| self.errands.try_recv().ok()) {
                self.refuse(errand, failure);
            }
            match deadline.checked_duration_since(Instant::now()) {
                Some(left) if !self.is_stopping => self.bell.wait(Some(left)),
                _ => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, channel};

    use floodline_fleet::{Applicant, Authority, Role};
    use floodline_replica::{Millis, Now};

    use super::*;
    use crate::{Folder, Setup};

    /// Reports damage at the end of each replica's first turn, so many times. The first turn waits for `go`.
    struct Damaging {
        go: Receiver<()>,
        failures_left: u32,
        now: Now,
    }

    impl Surroundings for Damaging {
        fn now(&mut self) -> Now {
            self.now
        }

        fn deliver(&mut self, replica: &mut Replica) {
            let _ = self.go.recv();
            if self.failures_left == 0 {
                self.now.steady = self.now.steady + Millis::seconds(1);
            }
            replica.tick(self.now);
        }

        fn act(&mut self, _: Action) {}

        fn transmit(&mut self, _: &mut Replica) -> Result<(), DiskError> {
            let Some(left) = self.failures_left.checked_sub(1) else { return Ok(()) };
            self.failures_left = left;
            Err(DiskError::Damaged("a row fails its checksum".into()))
        }

        fn patience(&mut self, _: Option<Millis>) -> Option<Duration> {
            Some(Duration::from_millis(1))
        }

        fn reset(&mut self, _: &DiskError) {}
    }

    /// A shelter that has just started waits for news of its camp, so its search is still unanswered when the damage is found.
    fn is_search_answered_despite(failures: u32) -> bool {
        let applicant = Applicant { name: "it".into(), role: Role::Shelter, camp: Some("north".into()), seed: [1; 32] };
        let enrolment = Authority::found("valley", Default::default(), [2; 32]).enrol([applicant]).remove(0);
        let (home, (gate, go)) = (tempfile::tempdir().unwrap(), channel());
        let mut setup = Setup::new(Folder::create(home.path().join("it"), &enrolment, 1 << 26).unwrap()).unwrap();
        setup.serves_http = false;
        let surroundings = Damaging { go, failures_left: failures, now: Now::default() };
        let node = setup.with_surroundings(|_| Box::new(surroundings)).start().unwrap();

        let search = serde_json::from_value(serde_json::json!({ "name": "Ana Ruiz", "limit": 5 })).unwrap();
        let (answer, answered) = tokio::sync::oneshot::channel();
        let errand = Errand::Request(Box::new(Request::Search(search)), None, answer, None);
        node.block_on(node.handle().send(errand)).unwrap();
        let mut feed = node.handle().follow_changes();
        drop(gate);
        let is_answered = answered.blocking_recv().unwrap().is_ok();
        let mut told = std::iter::from_fn(|| feed.try_recv().ok());
        assert!(told.any(|changes| matches!(changes, Changes::Missed)), "the feed does not tell of the failure");
        is_answered
    }

    #[test]
    fn a_read_waits_for_the_repair_of_new_damage_but_not_of_damage_that_keeps_coming_back() {
        assert_eq!([1, u32::MAX].map(is_search_answered_despite), [true, false]);
    }

    #[test]
    fn a_failure_is_persistent_only_once_it_has_kept_coming_for_ten_minutes() {
        let (start, failed) = (Instant::now(), DiskError::Failed(String::new()));
        let first_persistent = |seconds_apart: u64| {
            let mut streak = None;
            (0..1000).find(|n| Streak::note(&mut streak, &failed, start + Duration::from_secs(n * seconds_apart)))
        };
        assert_eq!([1, 600, 4000].map(first_persistent), [Some(600), Some(4), None]);
    }
}
