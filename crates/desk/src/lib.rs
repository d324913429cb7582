//! The shelter desk: the pages that volunteers and families use, served by the device itself.
//!
//! Pages are written on the server, so what a visitor may not see never reaches their browser. A small script
//! keeps them up to date, and all but importing works without it. `docs/desk.md` says what they do.

#[macro_use]
mod words;

mod address;
mod age;
mod appearance;
mod cases;
mod device;
mod drives;
mod entry;
mod exchange;
mod fields;
mod guard;
mod host;
mod imported;
mod matching;
mod news;
mod pages;
mod people;
mod photo;
mod privacy;
mod problem;
mod ration;
mod releases;
mod rows;
mod seen;
mod sent;
mod staff;
mod stash;
mod tally;
mod tray;
mod visit;
mod watches;

use std::sync::{Arc, Mutex};

use axum::Router;
use axum::middleware::from_fn_with_state;
use floodline_node::Handle;

pub use drives::Drives;
pub use entry::{check_in_note, settlement_notes};
pub use exchange::{BadRow, Exported, Layout, Progress};
pub use host::Host;
pub use privacy::Caution;
pub use seen::Seen;
pub use words::{BadWording, ENGLISH, translate};

use crate::device::KnownMarks;
use crate::ration::Ration;
use crate::stash::Stash;

/// Who counts as staff.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// Whoever has signed in.
    Staff,
    /// Also any browser on this computer that has not chosen the kiosk. For made-up people only.
    Demonstration,
}

/// What the desk holds in memory.
struct Desk {
    handle: Handle,
    admission: Admission,
    host: Host,
    releases: releases::Releases,
    transfer: drives::LatestTransfer,
    /// The standing searches.
    cards: Arc<watches::Cards>,
    inbox: cases::Inbox,
    known_marks: KnownMarks,
    /// What addresses stand for. The public's are kept apart, so that they cannot crowd out the staff's.
    staff_stash: Stash,
    kiosk_stash: Stash,
    kiosk_searches: Ration,
    wrong_passwords: Ration,
    /// What visitors send to the tray.
    submissions: Ration,
    /// Held while a password is hashed, which takes much of a handheld's memory.
    hashing: tokio::sync::Mutex<()>,
    /// The import that is under way, or else the last one.
    import: Mutex<Progress>,
    exports: exchange::Exports,
    plans: pages::overview::Plans,
    tally: tally::Tally,
}

/// The desk's routes, for `Setup::with_pages`. It also starts the task that runs the standing searches.
pub fn router(handle: Handle, admission: Admission, host: Host) -> Router {
    let desk = Arc::new(Desk {
        handle,
        admission,
        releases: releases::Releases::in_folder(host.config.releases.clone()),
        transfer: Default::default(),
        host,
        cards: Default::default(),
        inbox: Default::default(),
        known_marks: Default::default(),
        staff_stash: Stash::new(),
        kiosk_stash: Stash::new(),
        kiosk_searches: Ration::per_minute(60),
        wrong_passwords: Ration::per_minute(10),
        submissions: Ration::per_minute(20),
        hashing: Default::default(),
        import: Default::default(),
        exports: Default::default(),
        plans: Default::default(),
        tally: Default::default(),
    });
    desk.handle.spawn_vital(watches::stand(desk.clone()));
    desk.handle.spawn_vital(cases::collect(desk.clone()));
    desk.handle.spawn_vital(device::Device::new(&desk).prepare_lists());
    pages::routes().layer(from_fn_with_state(desk, guard::admit)).merge(pages::assets())
}

/// 128 bits that nobody can guess, as text.
fn random_text() -> String {
    format!("{:032x}", u128::from_le_bytes(floodline_node::random()))
}

/// 96 bits that stand for these parts, as text.
fn fingerprint<'a>(parts: impl IntoIterator<Item = &'a str>) -> String {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part.as_bytes());
    }
    hasher.finalize().to_hex()[..24].to_owned()
}
