//! The shelter desk: the pages that volunteers and families use, served by the device itself.
//!
//! Pages are written on the server, so what a visitor may not see never reaches their browser. A small script
//! keeps them up to date, and all but importing works without it. `docs/desk.md` says what they do.

#[macro_use]
mod words;

mod accounts;
mod address;
mod age;
mod appearance;
mod browsers;
mod cases;
mod device;
mod drives;
mod entry;
mod erased;
mod exchange;
mod fields;
mod guard;
mod host;
mod ids;
mod imported;
#[cfg(test)]
mod made_up;
mod marked_names;
mod marked_people;
mod matching;
mod mentions;
mod news;
mod on_screen;
mod outside;
mod pages;
mod people;
mod photo;
mod plans;
mod presence;
mod privacy;
mod problem;
mod protected_names;
mod public_search;
mod ration;
mod releases;
mod rows;
mod screened;
mod seen;
mod sent;
mod staff;
mod stash;
mod state;
mod stock;
mod tally;
mod targets;
pub mod tls;
mod tray;
mod unread;
mod unscreened;
mod visit;
mod watches;
mod witness;

use std::sync::Arc;

use axum::Router;
use axum::middleware::from_fn_with_state;
use floodline_node::Handle;

pub use address::address;
pub use drives::{DriveReport, Drives};
pub use entry::{check_in_note, settlement_notes};
pub use exchange::{BadRow, Exported, Layout, Progress, UnclearCell};
pub use host::Host;
pub use outside::{PUBLIC_SEARCH, PublicAnswer, PublicQuery};
pub use pages::locked_pages;
pub use pages::outside::{AskTheShelter, SiteName, WebSite};
pub use presence::noted_statuses;
pub use privacy::Caution;
pub use seen::Seen;
pub use staff::MIN_PASSWORD;
pub use state::Admission;
pub use unread::{Cleared, Clearing, Unread, Waiting};
pub use unscreened::EARLIER;
pub use words::{BadWording, ENGLISH, translate};

use crate::state::Desk;

/// The desk's routes, for `Setup::with_pages`. It also starts the task that runs the standing searches.
pub fn router(handle: Handle, admission: Admission, host: Host) -> Router {
    let desk = Arc::new(Desk::new(handle, admission, host));
    desk.handle.spawn_vital(watches::stand(desk.device.clone(), desk.cards.clone()));
    desk.handle.spawn_vital(erased::follow(desk.device.clone()));
    desk.handle.spawn_vital(cases::collect(desk.device.clone(), desk.inbox.clone()));
    desk.handle.spawn_vital(desk.device.new_session().prepare_lists());
    desk.handle.spawn_vital(browsers::listener::reopen(desk.clone()));
    let from_outside = outside::routes(desk.device.clone());
    guarded_pages(desk).merge(from_outside)
}

fn guarded_pages(desk: Arc<Desk>) -> Router {
    let pages = pages::routes().layer(from_fn_with_state(desk.clone(), guard::admit));
    pages.layer(from_fn_with_state(desk, guard::wait_in_turn)).merge(pages::assets())
}
