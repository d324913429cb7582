//! The state that pages share. Each part is handed only its own piece.

use std::sync::Arc;

use floodline_node::Handle;

use crate::device::Device;
use crate::host::Host;
use crate::plans::Plans;
use crate::ration::Ration;
use crate::stash::Stash;
use crate::{browsers, cases, drives, exchange, releases, staff, tally, watches};

/// Who counts as staff.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// Whoever has signed in.
    Staff,
    /// Also any browser on this computer that has not chosen the kiosk. For made-up people only.
    Demonstration,
}

/// What the desk holds in memory.
pub(crate) struct Desk {
    pub handle: Handle,
    /// Each visit has its own session with it.
    pub device: Device,
    pub admission: Admission,
    pub host: Host,
    pub releases: releases::Releases,
    pub transfer: drives::LatestTransfer,
    /// The standing searches.
    pub cards: Arc<watches::Cards>,
    pub inbox: Arc<cases::Inbox>,
    /// What addresses stand for. The public's are kept apart, so that they cannot crowd out the staff's.
    pub staff_stash: Stash,
    pub kiosk_stash: Stash,
    pub kiosk_searches: Ration,
    pub wrong_passwords: Ration,
    /// What visitors send to the tray.
    pub submissions: Ration,
    /// What their open pages ask about it, which must not use up the turns of a new draft.
    pub enquiries: Ration,
    pub hashing: staff::Hashing,
    pub listener: tokio::sync::OnceCell<browsers::listener::Listener>,
    pub pairing_code: browsers::PairingCode,
    pub import: exchange::LatestImport,
    pub exports: Arc<exchange::Exports>,
    pub entry_dates: exchange::EntryDates,
    pub plans: Plans,
    pub tally: tally::Tally,
}

impl Desk {
    pub fn new(handle: Handle, admission: Admission, host: Host) -> Self {
        Self {
            device: Device::new(handle.clone()),
            handle,
            admission,
            releases: releases::Releases::in_folder(host.config.releases.clone()),
            transfer: Default::default(),
            entry_dates: exchange::EntryDates::in_folder(host.folder.path()),
            host,
            cards: Default::default(),
            inbox: Default::default(),
            staff_stash: Stash::new(),
            kiosk_stash: Stash::new(),
            kiosk_searches: Ration::per_minute(60),
            wrong_passwords: Ration::per_minute(10),
            submissions: Ration::per_minute(20),
            enquiries: Ration::per_minute(60),
            hashing: Default::default(),
            listener: Default::default(),
            pairing_code: Default::default(),
            import: Default::default(),
            exports: Default::default(),
            plans: Default::default(),
            tally: Default::default(),
        }
    }
}
