//! What a host may choose when it opens a replica.

use serde::{Deserialize, Serialize};

use crate::Checks;

/// How bodies choose their carriers. Devices in the field always use the first. Turn another on, with the lab's
/// `--policy`, only to compare it with that. The figures are for `valley-1000` in ordinary traffic at commit 43e5b8c,
/// where the score took 53.3 hours to call a write lasting (p95) and moved 2,362 MB: see journal/routing-bodies.md.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Policy {
    #[default]
    Score,
    /// Gains 5.5 hours. It is off because it moves 3,336 MB.
    Flood,
    /// Gains 4.9 hours. It is off because it moves 3,313 MB, and is 3% slower when every update is large.
    Random,
    /// Gains 1.4 hours. It is off because it moves 2% more, and is 2% slower when every update is large.
    Spray,
    /// Spraying, with the first carrier charged as the score would charge it. It gains 2.1 hours, and ties when every
    /// update is large. It is off because it moves 2% more.
    Charge,
}

#[derive(Clone, Default)]
pub struct Options {
    pub policy: Policy,
    pub push: crate::PushPolicy,
    /// Replicas in one process may share this, to check each signature once between them.
    pub checks: Checks,
    /// A simulated device that is given this stores no index. It is off because such a device can search and list nothing.
    /// Turn it on, with the lab's `--index-one-in`, to play a province. See journal/pooled-indexes.md for what it gains.
    pub pool: Option<std::sync::Arc<crate::Pool>>,
    pub meter: crate::meter::Meter,
    pub search_ahead: crate::SearchAhead,
    pub workers: crate::Workers,
    /// The newest wire version that it speaks. Only a rehearsal of an upgrade gives another than the default.
    pub wire: crate::Wire,
    /// For a disk whose commits save nothing. The replica shows what the disk has and hands it over to its neighbours,
    /// but takes in no data and pledges nothing. The host must give it only requests that read.
    pub is_read_only: bool,
    /// The host's count of refusals, if it has refused some writes itself or may open another replica.
    pub refusals: Option<crate::Refusals>,
    /// This shelter asks its peers for every body that they hold, and not only for its share. Other roles ignore it.
    pub holds_everything: bool,
    /// The most bytes that this device exchanges with any headquarters in a day, both ways together.
    pub headquarters_budget: Option<u64>,
    /// The host keeps it true while a thief could read the disk. Peers are told as they link.
    pub is_unprotected: std::sync::Arc<std::sync::atomic::AtomicBool>,
    /// The latest of each that an earlier replica of this device has had the host remember.
    pub mementos: crate::Mementos,
}
