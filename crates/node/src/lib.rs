//! A running Floodline device, as a library. The `floodline` program is a thin shell around it, and a phone
//! app can be another: see `examples/embed.rs`.
//!
//! A [`Node`] has two threads. One owns the replica and its store, and turns a loop: take every input that is
//! waiting, sync once, and act. The other does the waiting on sockets. Clients reach the first through a
//! [`Handle`], as the HTTP API does, and other devices reach it through its [`Surroundings`].

mod access_log;
mod accounts;
mod admission;
mod background;
mod changes;
mod config;
mod desk_backup;
mod desk_decisions;
mod desk_rows;
mod desk_tombstones;
mod device;
pub mod driven;
mod ending;
mod field;
mod folder;
mod group_commit;
mod handle;
mod http;
mod joining;
mod key_files;
mod keyring;
mod known_devices;
mod last_heard;
mod log_reserve;
mod mementos;
mod node;
mod recovery;
mod revocation;
pub mod stamped;
mod surroundings;
mod taken_boxes;
mod time;
mod tokens;
mod turns;
mod unsaved;

pub use access_log::{AccessEvent, Act, Actor};
pub use accounts::{Account, Accounts, AccountsError, may_unlock};
pub use admission::Overloaded;
pub use changes::{Change, Changes};
pub use config::{Config, ThinLink};
pub use desk_backup::DeskBackup;
pub use desk_rows::DeskRows;
pub use ending::{Ending, Extent, KeyKept, PFIF_DATES, PFIF_RECENT};
pub use field::Caller;
pub use floodline_replica::{
    Annulment, Archived, Bookmark, BoxId, Consignment, Enrolled, Freight, Loaded, MAX_BULK_TEXTS, Readers, Ruled,
    Source, Touched, Undone, Unloaded, WIRE_VERSION, Wire, confirm_as_fleet, unload_in_rounds,
};
pub use floodline_store::{FORMAT as STORE_FORMAT, Syncing};
pub use floodline_vault::{Credential, FolderKey, Holder, Tag, Vault, typed};
pub use folder::{Addresses, Folder, FolderError, store_key};
pub use handle::{Event, Handle, Unavailable};
pub use http::{
    Access, Bearer, Denied, authorise, bearer_token, openapi, permission_for, require_token, serve_connections,
};
pub use joining::{Code, Invitation, InviteError, JoinError, OpenInvitation, join, rejoin};
pub use key_files::FleetFile;
pub use keyring::Keyring;
pub use known_devices::{DeviceFilter, KnownDevice};
pub use node::{Node, Setup, StartError};
pub use surroundings::{Bell, Pulse, Surroundings};
pub use tokens::{TokenError, Tokens};

/// Fresh randomness from the operating system.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system has a source of randomness");
    bytes
}

/// What this device's clock says.
pub fn wall_clock() -> floodline_record::Timestamp {
    floodline_record::Timestamp(match std::time::SystemTime::UNIX_EPOCH.elapsed() {
        Ok(since) => since.as_secs() as i64,
        Err(before) => -(before.duration().as_secs() as i64),
    })
}
