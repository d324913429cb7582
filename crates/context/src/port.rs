//! What goes into a replica and what comes out of it.

use std::ops::{Add, Sub};

use floodline_api::{Response, Stage};
use floodline_fleet::Fleet;
use floodline_record::{DeviceId, Timestamp, UpdateId};
use serde::{Deserialize, Serialize};

use crate::release::Release;
use crate::rows::encode;

/// A time on a clock that never jumps, or a span of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Millis(pub u64);

impl Millis {
    pub const fn seconds(seconds: u64) -> Self {
        Self(seconds * 1000)
    }

    pub const fn minutes(minutes: u64) -> Self {
        Self::seconds(minutes * 60)
    }

    pub const fn hours(hours: u64) -> Self {
        Self::minutes(hours * 60)
    }

    pub const fn as_seconds(self) -> u64 {
        self.0 / 1000
    }
}

impl Add for Millis {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl Sub for Millis {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Now {
    /// May be wrong, and may jump. It only stamps writes and gives ages.
    pub wall: Timestamp,
    /// From any origin, but never going back while the replica is open. It goes on while the computer sleeps.
    pub steady: Millis,
}

/// Where a neighbour can be dialled. Only the host knows what it means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address(pub u64);

/// A beacon that can be heard now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heard {
    pub address: Address,
    pub beacon: Vec<u8>,
    /// This device's settings list the sender, which may be unable to dial back.
    pub is_listed: bool,
}

/// Which hub a member has. It is the same for all of one hub's members, and means nothing outside the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HubTag(pub [u8; 8]);

impl HubTag {
    pub fn of(fleet: &Fleet, hub: DeviceId) -> Self {
        let mut name = [0; 8];
        let mut hasher = blake3::Hasher::new_keyed(&fleet.password);
        hasher.update(b"membership").update(&encode(&hub)).finalize_xof().fill(&mut name);
        Self(name)
    }
}

/// One reliable, ordered byte stream to a neighbour. It may be cut at any byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LinkId(pub u64);

/// Pairs a client's request with its response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);

/// What the host must do. Everything that an action rests on is already synced to disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "the host takes actions as they are made, so few are ever held")]
pub enum Action {
    /// From now on, announce these bytes to everyone in range, or nothing.
    Beacon(Option<Vec<u8>>),
    /// From now on, tell everyone in range of this about once a minute, or of nothing.
    HubTag(Option<HubTag>),
    /// From now on, look for a headquarters at each of these addresses, which are `host:port`, and at no other.
    Headquarters(Vec<String>),
    /// Connect. The link may be used at once; if connecting fails, call `closed`.
    Dial {
        link: LinkId,
        address: Address,
    },
    /// The link has bytes to send: call `transmit` whenever there is room, until it returns none.
    Sendable(LinkId),
    /// Drop the link. There is no need to call `closed`.
    Close(LinkId),
    Respond {
        ticket: Ticket,
        response: Response,
    },
    /// One of this device's writes has reached a further stage, as `Request::Stage` now says.
    Staged {
        update: UpdateId,
        stage: Stage,
    },
    /// A device has linked to this one, or is heard but is of another wire version. It may be present in several ways at once.
    Present {
        device: floodline_record::DeviceId,
        release: Release,
        /// It says that a thief could read its data folder.
        is_unprotected: bool,
    },
    /// Ends one `Present`.
    Absent(floodline_record::DeviceId),
    /// A search may find more than before. The list has what the device's log has gained, if that is why.
    News(Vec<std::sync::Arc<floodline_record::Update>>),
    /// An erasure has been ordered, confirmed or undone. Whoever keeps anything from a reply must ask for the erasures.
    Erasures,
    /// Keep these bytes outside the disk, in place of the last for that memento, and give them to the next replica.
    Remember(Memento, Vec<u8>),
}

/// What a host keeps for a replica outside its disk, so that an older copy of the disk can be told from a restart.
/// Each lists only ids. Hosts keep them across releases, so their encodings are stored formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Memento {
    /// The updates on which the marks of "do not disclose" rest.
    Marks,
    /// The erasures that have been undone.
    Undos,
}

impl Memento {
    pub const ALL: [Self; 2] = [Self::Marks, Self::Undos];

    pub fn name(self) -> &'static str {
        match self {
            Self::Marks => "marks",
            Self::Undos => "undos",
        }
    }
}

pub type Mementos = std::collections::BTreeMap<Memento, Vec<u8>>;
