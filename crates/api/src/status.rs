//! How a device is doing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::schema::Id;
use crate::{CampNews, HeldBack, RecordId, TimeEstimate};

/// Every data folder is encrypted. This says where its key is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Protection {
    /// In the folder itself, so whoever has the folder can read it.
    Unprotected,
    /// With the platform's keystore, so the device starts by itself.
    Keystore,
    /// Under the passwords of its staff, one of which is needed at each start.
    Password,
    /// The device knows that it is revoked, and answers only `status`. After a restart, only the fleet's key opens it.
    Revoked,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub device: u32,
    pub name: String,
    pub role: String,
    pub camp: Option<String>,
    /// `hub`, `keeper`, `member`, `carrier`, `searching` for a hub, or `read_only` while its disk is full. A device that
    /// waits for its key is `locked`, and gives only its number, its role and its protection.
    pub duty: String,
    /// What keeps a thief from reading its data folder. A simulated device has no folder.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub protection: Option<Protection>,
    /// In words: its keystore has failed, or it needs a password and has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_trouble: Option<String>,
    /// The newest wire version that it speaks.
    #[serde(default)]
    pub wire_version: u8,
    /// It carries something from a later release that it cannot interpret.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub needs_upgrade: Option<Upgrade>,
    #[serde(default)]
    pub time: TimeEstimate,
    pub catching_up: bool,
    /// It is catching up because a repair or a restore has left it with less than it may have shown. It does not show those records
    /// to any session until it has met its camp or a vehicle, or is told to carry on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rolled_back: bool,
    /// It has shown updates that its hub has given up for lost. It shows only its own records until told to carry on.
    pub has_shown_lost: bool,
    /// The device that has said that this one, or the shelter that enrolled it, is revoked. Devices that know of the
    /// ruling take none of this one's writes until it is readmitted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub turned_away_by: Option<String>,
    /// It has heard that it was declared lost. Its writes are still taken, but its copies do not count until it is reinstated.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub declared_lost: bool,
    /// Device numbers that an old copy of the fleet's key has given to two devices, each with their names.
    #[serde(default)]
    pub shared_numbers: BTreeMap<String, String>,
    /// The latest records that it has stopped sending for, though they have not come. A hub lists those of its whole camp.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub unanswered_fetches: Vec<RecordId>,
    /// The latest names that it has stopped sending out, though no shelter has answered. A hub lists those of its whole camp.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unanswered_searches: Vec<String>,
    /// At a shelter: the devices that it has found to have signed two histories. Shelters may differ on what they wrote.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forks: Vec<Fork>,
    /// How many entries of the valley's log this device has been through. It grows whenever news arrives.
    pub entries: u64,
    /// Devices with an open link to this one.
    pub neighbours: Vec<Neighbour>,
    /// Links that this device should have and cannot make.
    #[serde(default)]
    pub failed_links: Vec<FailedLink>,
    pub capacity_bytes: u64,
    pub room_bytes: u64,
    /// Bytes on disk, by purpose.
    pub disk: BTreeMap<String, u64>,
    /// This device's writes that are only saved, and the age of the oldest. A write that has been written again is left
    /// out of these counts: the new write is counted instead, on the device that made it.
    pub uncustodied: u64,
    pub oldest_uncustodied_s: Option<u64>,
    /// Those of them that no other disk is known to have whole, as when no neighbour is in range or has room. They may be
    /// lost with this device.
    #[serde(default)]
    pub only_here: u64,
    /// This device's writes that are not yet lasting.
    pub not_lasting: u64,
    /// Those of them that follow a write lost to disk damage, and other devices' writes that damage has left on this disk alone.
    pub stranded: u64,
    /// At least this many of this device's writes were lost to disk damage, and no other device has brought them back.
    #[serde(default)]
    pub lost_writes: u64,
    /// Disk damage may have taken its newest writes at the time, and it cannot tell.
    #[serde(default)]
    pub may_have_lost_more: bool,
    /// Writes that this device holds, and does not show until what they depend on arrives.
    #[serde(default)]
    pub held_back: Option<HeldBack>,
    /// Since this start: own writes, and others' updates, refused for lack of room.
    pub refused_writes: u64,
    pub refused_carries: u64,
    /// Since this start, over all links but those inside a camp.
    pub contact_traffic: Traffic,
    /// Since this start, inside a camp.
    pub camp_traffic: Traffic,
    pub recent_contacts: Vec<Contact>,
    pub news: Vec<CampNews>,
    /// The delivery score for each camp, from 0 to 1.
    pub scores: BTreeMap<String, f32>,
    /// The camps of this device's district that have no shelter, or only lost ones. The desk uses it, and the HTTP API
    /// does not carry it.
    #[serde(skip)]
    pub camps_without_a_shelter: Vec<String>,
    /// It grows with each ruling, camp's name and doubt about a clock that arrives, since those change how records read. It too is only
    /// for the desk.
    #[serde(skip)]
    pub membership_revision: u64,
    /// The part of that which is due to erasures.
    #[serde(skip)]
    pub erasure_revision: u64,
}

/// Why a device should be upgraded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Upgrade {
    /// A release with this wire version, or a later one, can interpret all that the device has.
    pub wire_version: u8,
    /// What it cannot interpret may be a mark of "do not disclose" or an erasure, so it shows the public nobody.
    pub may_lack_marks: bool,
}

/// A device that has signed two different writes under one id, or as a hub for one place. Only a modified program does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Fork {
    pub device: u32,
    pub name: String,
    /// Up to 64 records that are known to be affected. Any that it wrote or passed on as a hub may be.
    #[schema(value_type = Vec<Id>)]
    pub records: Vec<RecordId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Neighbour {
    pub name: String,
    pub role: String,
    /// The wire version of the link, which is the lower of the two devices' own.
    #[serde(default)]
    pub wire_version: u8,
    pub open_s: u64,
    /// Bytes that are known to be left to exchange, in both directions.
    pub backlog_bytes: u64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
}

impl Neighbour {
    /// How much longer the two must stay in range, at the pace that they have kept so far.
    pub fn seconds_to_finish(&self) -> Option<u64> {
        let moved = self.received_bytes + self.sent_bytes;
        (moved > 0).then(|| self.backlog_bytes.saturating_mul(self.open_s.max(1)).div_ceil(moved))
    }
}

/// A link that cannot be made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FailedLink {
    /// A device's name or address, an entry of `peers` or `thin_links`, or the names of network interfaces. Null if there is none to give.
    pub peer: Option<String>,
    pub cause: LinkFailure,
    /// The system's or the protocol's own message, if there is one.
    pub detail: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LinkFailure {
    /// None of the configured `interfaces` is up with an address, so the device announces itself nowhere.
    NoInterface,
    /// The device is on no network that has broadcasts.
    NoNetwork,
    /// The system refuses to list the network interfaces, or to broadcast on any of them.
    NoBroadcast,
    /// An entry of `peers` does not resolve to an address.
    UnknownHost,
    /// The system cannot send to an entry of `peers`.
    NoRoute,
    /// An entry of `peers` does not answer by UDP.
    NoAnswer,
    /// The device is heard by UDP, but a TCP connection to it fails or gets no reply.
    NoConnection,
    /// The device takes the connection, and then hangs up.
    Refused,
    /// This device hangs up, for the reason in `detail`.
    Dropped,
    /// A device of this fleet runs a release from before 0.3.0, which this one cannot talk to.
    OtherVersion,
    /// An entry of `thin_links` is not connected. `detail` has the last error, if there has been one.
    ThinLinkDown,
}

impl LinkFailure {
    /// Whether the failure is this device's own, and concerns no peer in particular.
    pub fn is_local(self) -> bool {
        matches!(self, Self::NoInterface | Self::NoNetwork | Self::NoBroadcast)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Contact {
    pub name: String,
    pub ended_s_ago: u64,
    pub lasted_s: u64,
    pub bytes: u64,
    /// Nothing was left to exchange.
    pub finished: bool,
}

/// Bytes received, framing and encryption included, by what they were for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    pub handshakes: u64,
    /// Working out what to send: vectors, offers, acknowledgements.
    pub bookkeeping: u64,
    pub scores: u64,
    /// Reports of where vehicles have been, for the overview.
    #[serde(default)]
    pub encounters: u64,
    /// Receipts, and other notices.
    pub receipts: u64,
    pub summaries: u64,
    pub bodies: u64,
    /// Bodies that were sent ahead to camps that are waiting for them, and the offers of those.
    #[serde(default)]
    pub pushed: u64,
    /// Questions to a neighbour, and its answers.
    pub lookups: u64,
    /// What the device already had.
    pub duplicates: u64,
    /// What was cut short and could not be resumed.
    pub cut: u64,
    /// Not bytes: how many new updates the `summaries` brought.
    pub updates: u64,
}

impl Traffic {
    pub fn by_purpose(&self) -> [(&'static str, u64); 11] {
        [
            ("handshakes", self.handshakes),
            ("bookkeeping", self.bookkeeping),
            ("scores", self.scores),
            ("receipts", self.receipts),
            ("summaries", self.summaries),
            ("bodies", self.bodies),
            ("pushed", self.pushed),
            ("lookups", self.lookups),
            ("duplicates", self.duplicates),
            ("cut", self.cut),
            ("encounters", self.encounters),
        ]
    }
}
