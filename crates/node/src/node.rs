//! Starting and stopping a device.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;

use axum::Router;
use floodline_disk::DiskError;
use floodline_fleet::Role;
use floodline_platform::LocalSocket;
use floodline_replica::{Options, Policy, SearchAhead};
use floodline_store::{OpenError, Settings, Syncing};
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, broadcast, mpsc};

use crate::admission::Admission;
use crate::device::{Device, MAX_ERRANDS, Unrepaired};
use crate::driven::Driven;
use crate::field::Field;
use crate::handle::Errand;
use crate::joining::Reception;
use crate::last_heard::LastHeard;
use crate::recovery::StoreFolder;
use crate::revocation::RevocationWatch;
use crate::{Addresses, Bell, Config, Folder, FolderError, Handle, Surroundings, http};

/// How far a subscriber may fall behind before it is told that it has lagged.
const MAX_EVENTS: usize = 1024;
/// More threads than this would only wait for the replica's.
const MAX_CORES: usize = 8;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error(transparent)]
    Store(#[from] OpenError),
    #[error("{address} is in use: stop the program that has it, or set `{key}` in floodline.toml to another port")]
    PortInUse { address: SocketAddr, key: &'static str },
    #[error("cannot listen on {address} ({cause}): check `{key}` in floodline.toml")]
    CannotListen { address: SocketAddr, key: &'static str, cause: io::Error },
    #[error("only a shelter can have a thin link: take `thin_links` out of floodline.toml")]
    ThinLinkNeedsShelter,
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
    #[error("cannot make a timer: {0}")]
    Timer(io::Error),
}

impl StartError {
    pub(crate) fn listening(address: SocketAddr, key: &'static str) -> impl FnOnce(io::Error) -> Self {
        move |cause| match cause.kind() {
            io::ErrorKind::AddrInUse => Self::PortInUse { address, key },
            _ => Self::CannotListen { address, key, cause },
        }
    }
}

type Pages = Box<dyn FnOnce(Handle) -> Router>;
type MakeSurroundings = Box<dyn FnOnce(Bell) -> Box<dyn Surroundings>>;

/// A device that is about to start. The defaults are those of the field.
pub struct Setup {
    folder: Folder,
    /// As read from the folder.
    pub config: Config,
    pub options: Options,
    pub syncing: Syncing,
    /// Off for an app that uses only its [`Handle`].
    pub serves_http: bool,
    /// Off for the lab, whose thieves run programs that do not lock themselves.
    pub locks_when_revoked: bool,
    /// A folder outside the data folder, for what tells an older copy of that from the latest.
    pub state_folder: Option<std::path::PathBuf>,
    pages: Option<Pages>,
    locked_pages: Router,
    surroundings: Option<MakeSurroundings>,
}

impl Setup {
    pub fn new(folder: Folder) -> Result<Self, FolderError> {
        Ok(Self {
            config: folder.config()?,
            folder,
            options: Options::default(),
            syncing: Syncing::Real,
            serves_http: true,
            locks_when_revoked: true,
            state_folder: None,
            pages: None,
            locked_pages: Router::new(),
            surroundings: None,
        })
    }

    /// Serves these routes beside the API, without its token. `pages` may spawn tokio tasks.
    pub fn with_pages(self, pages: impl FnOnce(Handle) -> Router + 'static) -> Self {
        Self { pages: Some(Box::new(pages)), ..self }
    }

    /// Serves these in place of every page while the device waits for its key, or knows that it is revoked.
    pub fn with_locked_pages(self, locked_pages: Router) -> Self {
        Self { locked_pages, ..self }
    }

    /// Takes the place of the real clock and network, which are then never touched. `make` may spawn tokio tasks.
    pub fn with_surroundings(self, make: impl FnOnce(Bell) -> Box<dyn Surroundings> + 'static) -> Self {
        Self { surroundings: Some(Box::new(make)), ..self }
    }

    /// For the lab alone: its clock and its links come over this socket, and a kill is as bad as a power cut.
    pub fn driven(mut self, socket: LocalSocket, policy: Policy) -> Self {
        self.config = Config { capacity: self.config.capacity, ..Config::on_loopback(None) };
        self.options.policy = policy;
        self.syncing = Syncing::Simulated;
        self.locks_when_revoked = false;
        self.with_surroundings(|_| Box::new(Driven::new(socket)))
    }

    /// Blocks while the store is opened, and repaired if need be. If the folder is locked, it first serves HTTP until
    /// somebody unlocks it. An app that serves no HTTP unlocks the folder's [`crate::Keyring`] beforehand.
    pub fn start(mut self) -> Result<Node, StartError> {
        let (folder, config) = (&self.folder, &self.config);
        let (listener, enrolment) = match folder.enrolment() {
            Err(FolderError::Locked(_)) if self.serves_http => {
                (Some(http::wait_for_key(folder, config, self.locked_pages.clone())?), folder.enrolment()?)
            }
            enrolment => (None, enrolment?),
        };
        let cap = config.capacity_for(enrolment.certificate.claims.role);
        let settings = Settings { cap, syncing: self.syncing, key: crate::store_key(&enrolment) };
        let store_folder = StoreFolder { path: folder.path().to_owned(), settings, enrolment: enrolment.clone() };
        folder.keep_room_for_addresses();
        let opened = match store_folder.open() {
            Err(OpenError::Disk(DiskError::Full)) => match store_folder.open_read_only() {
                Err(OpenError::Disk(damage @ DiskError::Damaged(_))) => store_folder.reopen(&damage, false, &mut 0),
                read_only => read_only.and(Err(DiskError::Full.into())),
            },
            opened => opened,
        };
        let (store, unrepaired) = match opened {
            // It can still answer reads.
            Err(OpenError::Disk(DiskError::Full)) => (None, None),
            Err(shortage @ OpenError::NoRoomToRepair { .. }) => {
                (None, Some(Unrepaired::read(&store_folder, shortage)?))
            }
            opened => (Some(opened?), None),
        };
        let access = crate::Access::open(folder)?;
        folder.make_private();
        folder.keyring().use_keystore(config.keystore);
        let mut revocation = self.locks_when_revoked.then(|| RevocationWatch::new(folder.keyring().clone()));
        if let Some((revocation, store)) = revocation.as_mut().zip(store.as_ref()) {
            revocation.follow(store);
        }

        let cores = cores_for(enrolment.certificate.claims.role);
        let sockets = Threads::start("sockets", cores).map_err(StartError::Thread)?;
        let _context = sockets.runtime().enter();
        let (errands, errands_to_run) = mpsc::channel(MAX_ERRANDS);
        let (events, bell) = (broadcast::Sender::new(MAX_EVENTS), Bell::default());
        // A phone's pages wait for its hub and not for its processor. The lab's calls must all become requests.
        let can_be_crowded = enrolment.certificate.claims.role == Role::Shelter && self.surroundings.is_none();
        self.options.search_ahead = SearchAhead::enabled();
        let handle = Handle {
            admission: can_be_crowded.then(|| Arc::new(Admission::for_cores(cores))),
            errands,
            events: events.clone(),
            changes: broadcast::Sender::new(MAX_EVENTS),
            bell: bell.clone(),
            enrolment: Arc::new(enrolment.clone()),
            accounts_turn: Default::default(),
            keyring: folder.keyring().clone(),
            access,
            time: Default::default(),
            touches: Default::default(),
            last_heard: LastHeard::new(&enrolment.certificate.claims),
            reachability: Default::default(),
            runtime: sockets.runtime().handle().clone(),
            search_ahead: self.options.search_ahead.clone(),
            cores: Arc::new(Semaphore::new(cores)),
            is_background: false,
            reception: Arc::new(Reception::new(folder.clone())),
        };

        let mut addresses = Addresses { api: None, links: None };
        let surroundings = match self.surroundings {
            Some(make) => make(bell.clone()),
            None => {
                let field = Field::start(config, &handle)?;
                addresses.links = Some(field.address());
                self.options.workers = field.workers.clone();
                self.options.is_unprotected = folder.keyring().is_unprotected();
                Box::new(field)
            }
        };
        if folder.keyring().takes_passwords() {
            // A kill may have come between a change of an account and that of its password.
            let handle = handle.clone();
            tokio::spawn(async move {
                if let Err(error) = handle.accounts().await.reconcile().await {
                    tracing::warn!(%error, "the folder's passwords could not be compared with the accounts");
                }
            });
        }
        let mut page_threads = None;
        if self.serves_http {
            let mut pages = Router::new();
            if let Some(make) = self.pages {
                let threads = page_threads.insert(Threads::start("pages", cores).map_err(StartError::Thread)?);
                pages = http::on_own_threads(threads.runtime().handle(), || make(handle.clone()));
            }
            addresses.api = Some(http::serve(config, listener, handle.clone(), [pages, self.locked_pages])?);
        }
        folder.keep_key_twice();
        // A full drive must not keep a device from answering searches.
        if let Err(error) = folder.note_addresses(addresses) {
            tracing::warn!(%error, "commands will look for this device at `api` in floodline.toml");
        }

        let me = &store_folder.enrolment.certificate.claims;
        let device = Device {
            mementos: self.state_folder.map(|outside| crate::mementos::Mementos::new(&outside, folder.path(), me)),
            folder: store_folder,
            options: Options {
                refusals: Some(Default::default()),
                holds_everything: config.hold_everything,
                headquarters_budget: config.headquarters_budget.map(|budget| budget.as_u64()),
                ..self.options
            },
            surroundings,
            bell,
            time: handle.time.clone(),
            errands: errands_to_run,
            events,
            changes: handle.changes.clone(),
            touches: handle.touches.clone(),
            last_heard: handle.last_heard.clone(),
            carried_over: Vec::new(),
            unrepaired,
            revocation,
            open_files: None,
            refused_keys: Default::default(),
            is_stopping: false,
        };
        let thread = std::thread::Builder::new().name("replica".into()).spawn(move || device.run(store));
        Ok(Node {
            handle,
            addresses,
            thread: Some(thread.map_err(StartError::Thread)?),
            sockets,
            _page_threads: page_threads,
        })
    }
}

/// How many cores a device's searches and pages may use. Each thread takes memory, which only a shelter has to spare.
fn cores_for(role: Role) -> usize {
    let available = std::thread::available_parallelism().map_or(1, usize::from);
    if role == Role::Shelter { available.min(MAX_CORES) } else { 1 }
}

/// A runtime that, unlike a bare one, may be dropped inside another.
struct Threads(Option<Runtime>);

impl Threads {
    fn start(name: &str, cores: usize) -> io::Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(cores).max_blocking_threads(3 + cores).thread_name(name).enable_all();
        builder.build().map(|runtime| Self(Some(runtime)))
    }

    fn runtime(&self) -> &Runtime {
        self.0.as_ref().expect("it is taken only when dropped")
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// A running device. Dropping it finishes the requests that have been sent, closes the store, and unlocks the folder.
pub struct Node {
    handle: Handle,
    addresses: Addresses,
    thread: Option<JoinHandle<()>>,
    sockets: Threads,
    _page_threads: Option<Threads>,
}

impl Node {
    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    pub fn addresses(&self) -> Addresses {
        self.addresses
    }

    /// For callers that have no async runtime of their own.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.sockets.runtime().block_on(future)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let handle = self.handle.clone();
        self.sockets.runtime().spawn(async move { handle.send(Errand::Stop).await });
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}
