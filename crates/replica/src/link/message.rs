//! Everything that two devices say to each other.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use floodline_api::{EntryId, HeldBack, Links, List, Marks, Scope, Search};
use floodline_context::time::ClockReading;
use floodline_fleet::Certificate;
use floodline_record::{
    Body, DeviceId, Digest, Record, RecordId, Timestamp, Update, UpdateId, deflate, deflate_quickly, inflate,
};
use serde::{Deserialize, Serialize};

use super::tunnel::Tunnel;
use crate::bodies::is_light;
use crate::bodies::push::PushMessage;
use crate::bodies::score::Reach;
use crate::client::{Known, Seen};
use crate::custody::copies::Copying;
use crate::custody::holdings::{BodyRange, Lane};
use crate::custody::{Receipt, Standing};
use crate::districts::{Affiliation, Routes};
use crate::encounters::Gossip;
use crate::gossip::state::{Notice, Versions};
use crate::index::Match;
use crate::log::{Base, BaseTrailer, DeltaTerms, Entry, Handed, Omitted};
use crate::log::{forks, write_proofs};
use crate::member::{Edits, Tail};
use crate::membership::own_revocation::Proof;
use crate::storage::eviction::Room;
use crate::storage::rows::{decode, encode};
use crate::storage::trailing::Trailing;
use crate::sync::handover::Handover;
use crate::sync::placed::Attestation;
use crate::version::{HighWaterMarks, Position, Prefixes, Span, Stream, VersionVector};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Hello(Hello),
    /// The versions of the sender's notices about the membership, when its fingerprint differs.
    MembershipVersions(Versions),
    Notice(Arc<Notice>),
    Exchange(SyncMessage),
    ToHub(ToHub),
    ToMember(ToMember),
    /// Another message, compressed.
    Packed(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Say something, so that I know that you are running.
    Ping,
    Pong,
    /// Between a repeater and its hub.
    Tunnel(Tunnel),
    /// On a link through a repeater: how many of your bytes have come.
    Received(u64),
    /// In place of a hello: you have been revoked, or the shelter that enrolled you has, so nothing will cross this link.
    TurnedAway(Proof),
    Handover(Handover),
    Copying(Copying),
    /// My district is no longer the one in my introduction.
    District(Affiliation),
    Encounters(Gossip),
    Routes(Routes),
    /// After the hello: the major, minor and patch numbers of the sender's program, and whether it is unprotected.
    Release([u16; 3], #[serde(skip_serializing_if = "std::ops::Not::not", deserialize_with = "unless_ended")] bool),
    /// Several receipts, which name the same streams and so compress well together.
    Notices(Vec<Arc<Notice>>),
}

/// A shorter message gains too little from packing. A longer one has more than a write in it.
const PACKABLE_BYTES: RangeInclusive<usize> = 4 << 10..=128 << 10;
/// A list names the same few streams or writers again and again, and so gains sooner.
const SHORTEST_PACKED_LIST: usize = 160;

impl Message {
    /// As it is, unless that would be longer.
    pub fn packed(self) -> Self {
        let plain = encode(&self);
        let packed = PACKABLE_BYTES.contains(&plain.len()).then(|| deflate(&plain));
        packed.filter(|packed| packed.len() < plain.len()).map_or(self, Self::Packed)
    }

    /// The bytes to send outside a camp, where lists of ids are worth compressing however short they are.
    pub fn for_a_contact(&self) -> Vec<u8> {
        use SyncMessage::{Follow, Have, Join, Offer, Push, Recall, Unsettled, Want};
        let plain = encode(self);
        let is_a_list = match self {
            Self::Exchange(message) => matches!(
                message,
                Join { .. } | Recall(_) | Follow(_) | Have(_) | Offer { .. } | Want(..) | Push(_) | Unsettled(..)
            ),
            other => matches!(other, Self::Notice(_) | Self::Notices(_) | Self::MembershipVersions(_)),
        };
        let is_packable = is_a_list && (SHORTEST_PACKED_LIST..=*PACKABLE_BYTES.end()).contains(&plain.len());
        let packed = is_packable.then(|| encode(&Self::Packed(deflate_quickly(&plain))));
        packed.filter(|packed| packed.len() < plain.len()).unwrap_or(plain)
    }

    /// Undoes one packing, and no more.
    pub fn read(bytes: &[u8]) -> Option<Self> {
        match decode(bytes)? {
            Self::Packed(packed) => decode(&inflate(&packed, *PACKABLE_BYTES.end()).ok()?),
            message => Some(message),
        }
    }
}

/// What a link is for. The device that dials decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Bond {
    /// A device in a camp, and its hub.
    Camp,
    /// Hubs and vehicles, as equals.
    Far,
    /// A device in a camp and a vehicle, for what the hub cannot pass between them. Or a device and
    /// another hub, only to hear that its own has been revoked.
    Aside,
    /// A device whose disk takes no writes, and a hub or a vehicle that it gives its data to.
    Handover,
    /// Two shelters, over a link that their hosts have declared to be thin.
    Thin,
}

/// It goes in the handshake. The end that was dialled sends it before it knows who is asking, so it tells nothing of records.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Introduction {
    pub credential: Credential,
    pub fingerprints: Fingerprints,
    /// It takes no bytes in a fleet of one district, and so must be the last field.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "unless_ended")]
    pub affiliation: Option<Affiliation>,
}

fn unless_ended<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Default>(rest: D) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Credential {
    /// Every member has had its certificate from the start.
    Founder(DeviceId),
    Certificate(Box<Certificate>),
}

/// So that a contact with nothing new costs next to nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Fingerprints {
    pub vector: [u8; 8],
    pub membership: [u8; 8],
    pub gossip: [u8; 8],
}

/// The first message each way. The end that was dialled says it only if it accepts the bond.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub bond: Bond,
    pub reach: Reach,
    /// It has a log, or others' writes.
    pub holds_data: bool,
    pub room: Room,
    pub clock: ClockReading,
    /// The megabytes that are free on its disk. Only a hub reads it, so it is zero unless the bond is `Camp`.
    /// Zero takes no bytes, so this must be the last field.
    #[serde(skip_serializing_if = "is_zero", deserialize_with = "unless_ended")]
    pub free_mb: u32,
}

/// Between devices that keep logs.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum SyncMessage {
    /// Opens the exchange. Either part is left out if it is the same as the peer's.
    Join {
        follow: Option<Follow>,
        /// The quiet streams that the vector in `follow` leaves out.
        omitted: Option<Omitted>,
        versions: Option<Versions>,
        /// A fingerprint of the answers that the sender could offer, if any. If the peer's is the same, neither offers them.
        answers: Option<[u8; 8]>,
        /// The sender's last few contacts all ended before their summaries did. From a member that links to a vehicle
        /// aside from its hub, since wire version 19: it has writes that its hub has not placed.
        overdue: bool,
        /// The sender asks to be offered every bundle that it lacks, even those that are lasting without it.
        wants_everything: bool,
    },
    /// I have use again for notices that I had declined or forgotten. These are the ones that I have.
    Recall(Versions),
    /// Send me what I lack of the log, from now on.
    Follow(Follow),
    Unfollow,
    /// I cannot tell what your `Join` left out of your vector. Send a `Follow` with all of it.
    SendWholeVector,
    /// These entries of my vector have grown, on disk.
    Have(VersionVector),
    /// I have sent all the summaries that you lacked, so you need not keep the radio free for them.
    SummariesSent,
    /// I have sent all the summaries and notices that you lacked when we met.
    Drained,
    /// Carry on from here. All below it is safe elsewhere, but for these holes.
    Base(Box<Base>, Vec<Span>, Trailing<Box<BaseTrailer>>),
    Entry(Box<Entry>),
    /// The hub has sealed up to here, and its keepers should make the same segments. To or from a headquarters: a search has
    /// matched your hints at these positions, so seal them now.
    Sealed(VersionVector),
    /// It lacks its body only if it was asked for in `Lacking`, and nobody has brought it whole.
    Waiting(Box<Handed>),
    /// My hub cannot place these writes. Place them, or keep them until you can.
    Stuck(Vec<Handed>),
    /// I keep these writes already, and cannot place them yet, so do not send them again.
    Keeping(Vec<UpdateId>),
    Relay(crate::sync::transit::Request),
    /// I have no room for more of those.
    StopRelaying,
    /// What a segment that I have sent you leaves out.
    Pasts(Span, write_proofs::Row, write_proofs::Need),
    /// These writes are in segments that nobody can take.
    Blocked(Vec<UpdateId>),
    /// Of those, send me these whole.
    Lacking(Vec<UpdateId>),
    /// These names are in news that is waiting for a seal.
    Hints(Vec<crate::headquarters::Hint>),
    /// I keep second copies of these writes.
    SecondCopies(Vec<UpdateId>),
    /// How far those have got.
    SecondCopyProgress(crate::custody::copies::Progress),
    /// I carry these writes in transit. Which do you hold whole?
    Carrying(Vec<UpdateId>),
    Holding(Vec<UpdateId>),
    /// I have placed that write of yours.
    Placed(UpdateId, Position),
    Piece(Piece),
    Offer {
        offers: Vec<Offer>,
        /// It comes ahead of the summaries, and a full offer will follow.
        early: bool,
    },
    Push(PushMessage),
    /// Indexes into the last offer, each with the bytes of it that I already have. Then those of the unhurried loads
    /// that I have whole, and need not be offered again.
    Want(Vec<(u16, Option<Prefix>)>, Vec<u16>),
    /// I have these spans only as cores, so send their segments ahead of their bundles. A `Want` comes next.
    WantSegments(Vec<Span>),
    /// Offer me at most this many bytes of this end of a bundle that is too large for me. A `Want` comes next.
    WantPart(BodyRange, u32),
    /// It is on my disk.
    Got(Load),
    /// Offer again what I declined.
    OfferAfresh,
    /// It was offered, but I no longer have it. Or it is an addendum that you know me to have had, and I want it again.
    Withdrawn(Load),
    /// My hub cannot bring my cache up to date. Do it once, if you can.
    Stale(Box<RefreshRequest>),
    Refresh(Box<(Refresh, Option<crate::member::Missed>)>),
    /// I hold these writes, and lack what they depend on.
    Unplaced(crate::sync::IdRuns),
    /// Of those, I will carry these.
    WillCarry(crate::sync::IdRuns),
    /// Some of those.
    Carried(Vec<Handed>),
    /// This write is behind a flood in my log. Place it, if you have all that it depends on.
    Overtaking(Box<Handed>),
    /// Send me your camp's receipts for these streams, now and as they grow.
    WantReceipts(Vec<Stream>),
    Receipt(Receipt),
    /// Send me the receipts for these bundles, whichever district they are from. I have these versions of them.
    Unsettled(Vec<BodyRange>, Versions),
    /// This bundle comes next, though you have not asked for it. You have just been sent its summaries.
    Unasked(Offer),
    /// The receiver's log once had these positions, and no longer does. It goes ahead of any segment.
    Forgotten(VersionVector),
    /// The sender has saved the positions that it had forgotten.
    Reminded,
    /// Say which writes your log has at these positions.
    Attest(Vec<Position>),
    Attestation(Attestation),
    /// Do your streams end as these of mine do?
    Tips(forks::Tips),
    TipsCompared(Box<forks::Compared>),
    /// The bundle that you have sent is false.
    Disproof(crate::sync::false_bundles::Disproof),
    /// From wire version 19, in place of a long `Refresh`: its encoding is made of these chunks.
    RefreshInChunks(Vec<crate::member::rescue::chunks::Id>),
    /// I lack those at these indexes.
    WantChunks(Vec<std::ops::Range<u32>>),
    Chunks(Vec<serde_bytes::ByteBuf>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Follow {
    /// Left out if it is the one whose fingerprint the peer gave.
    pub vector: Option<VersionVector>,
    /// Segments that an earlier contact cut short, and how much of each I have. Send none of them as a delta.
    pub partial: Vec<(Span, Prefix)>,
    /// Let me skip what is safe elsewhere, so as to be sent about this many bytes at most.
    pub at_most: Option<u64>,
    /// I have no room for bodies, so send segments only.
    /// Outside a camp only segments cross anyway, and it means that those in `again` should go ahead of any news.
    pub lean: bool,
    /// I have had these positions, and want the segments from each of them on again.
    pub again: Vec<Position>,
    /// I have these spans of my district only as cores, and want their annexes.
    pub cores: Vec<Span>,
    /// My vector counts segments that I did not keep.
    pub log_holes: bool,
    pub deltas: DeltaTerms,
}

/// Something sent in pieces, which any later contact can finish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Load {
    Segment(Span),
    Bundle(BodyRange),
    /// One body that somebody asked for.
    Body(UpdateId),
    /// A shelter's answer to a device's inquiry.
    Report(DeviceId, u32),
    /// A segment that the receiver has asked for, to carry in transit.
    Relayed(Span),
    /// A batch of bodies that are sent ahead to waiting camps, by its number on this link.
    Pushed(u32),
    /// A segment that is coded against those that the peer was sent before it. No other carrier can finish it.
    Delta(Span),
    /// The texts of one bundle that belong to another district's records.
    Addendum(crate::bodies::addenda::Address),
    /// What the receiver's core of this span lacks of its segment.
    Annex(Span),
    /// A small bundle or addendum in its short form, from wire version 19. No other carrier can finish it.
    Short(crate::sync::Shortened),
}

/// One with no start and no bytes says only that the next load is being coded.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    /// On the first piece: what it is, its length, and where in it this piece begins.
    pub start: Option<(Load, u32, u32)>,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// What a device has of a load whose transfer was cut. Even an empty one asks for the load in its stored form.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Prefix {
    pub length: u32,
    pub fingerprint: [u8; 8],
}

/// A light bundle of edits that is this old goes ahead of the backlog of other bundles.
const EDITS_OVERDUE_HOURS: u8 = 36;

/// An addendum's first copy is all that is making its texts' records whole. It goes after pressing pushes and any bundle's
/// first hand-over, but ahead of the spare copies of a young bundle.
const ADDENDUM_STEP: u32 = 11;

/// Among bundles that lack custody, those up to this size go first, since one large one can take a short pass whole.
const QUICK_BYTES: u32 = 1 << 10;

/// Why a load should cross a link, most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Urgency {
    /// No shelter has it, or the camp has too few copies.
    Custody,
    /// Somebody is waiting for it.
    Asked,
    /// No copy has left the camp, or none with so good a carrier. The carrier is charged with it.
    Departure,
    /// It brings the bundle to one more site of its three.
    Delivery,
    /// The same, but a carrier that was charged with it may have got there first.
    Race,
    /// Another copy may be quicker.
    Spare,
    /// It is lasting already, and makes records whole at more shelters.
    Spread,
    /// A shelter has asked for it by itself, to make a record whole. It comes last because it is flooded singly, at several
    /// times the cost of the same text in a bundle or an addendum that may be on its way.
    Completion,
}

impl Urgency {
    pub fn is_answer(self) -> bool {
        matches!(self, Self::Asked | Self::Completion)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub urgency: Urgency,
    pub load: Load,
    pub bytes: u32,
    /// Hours since it was sealed, added up by its holders, so that no two clocks need agree.
    pub age: u8,
    /// How many devices in the offerer's camp have pledged this bundle. It is zero unless the offerer is one of them.
    /// For a single body, it is zero unless a proof of custody comes with it.
    pub copies: u8,
}

impl Offer {
    pub fn new(urgency: Urgency, load: Load, bytes: u32) -> Self {
        Self { urgency, load, bytes, age: 0, copies: 0 }
    }

    /// Whether it earns no receipt, and nobody is waiting for it.
    pub fn is_unhurried(&self) -> bool {
        self.urgency == Urgency::Completion || matches!(self.load, Load::Addendum(_))
    }

    /// Whether it answers an ask that somebody is waiting on. A metered link keeps half of its budget for those and for news.
    pub fn is_awaited(&self) -> bool {
        matches!(self.load, Load::Body(_) | Load::Report(..)) && !self.is_unhurried()
    }

    /// Lowest first. On the way to lasting, age makes up for urgency, so that a backlog leaves no bundle behind.
    /// The steps are coarse, since the two directions of a link take turns whenever the rank changes.
    pub fn rank(&self) -> (Urgency, Reverse<u32>) {
        // Edits' bodies are a small part of a backlog, and records are partial wherever they are missing.
        let is_light = matches!(self.load, Load::Bundle(body_range) if is_light(body_range, self.bytes));
        if is_light && self.age >= EDITS_OVERDUE_HOURS && self.urgency >= Urgency::Departure {
            return (Urgency::Departure, Reverse(u32::MAX));
        }
        if let (Load::Addendum(_), Urgency::Delivery) = (self.load, self.urgency) {
            return (Urgency::Departure, Reverse(ADDENDUM_STEP));
        }
        let weight = match self.urgency {
            Urgency::Departure => 16,
            Urgency::Delivery => 8,
            Urgency::Race => 3,
            Urgency::Spare => 1,
            Urgency::Custody => return (self.urgency, Reverse((self.bytes <= QUICK_BYTES).into())),
            // An addendum of this urgency is a second copy, and a bundle may be the only one on its way.
            Urgency::Spread => return (self.urgency, Reverse(matches!(self.load, Load::Bundle(_)).into())),
            Urgency::Asked | Urgency::Completion => return (self.urgency, Reverse(0)),
        };
        (Urgency::Departure, Reverse((weight * (u32::from(self.age) + 4)).pow(2).ilog2()))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ToHub {
    Hand(Box<Handed>),
    /// Tell me when these earlier writes get further.
    Await(Vec<Awaited>),
    Subscribe(Subscribe),
    /// I now keep this record too, and may not have all of it.
    Watch(RecordId),
    /// I have just created this record, so I need a copy only if you have had an edit to it already.
    WatchNew(RecordId),
    /// I no longer have these leases. Each is named with its last answer, in case another is on its way.
    Return(Vec<(RecordId, u64)>),
    /// Send for this record, as I asked an earlier hub to.
    Fetch(RecordId),
    Query(u64, Query),
    Receipt(Receipt),
    Room(Room),
    /// I have that part. Send the next, of the same message unless it is too long for me.
    NextPart {
        wants_the_rest: bool,
    },
    /// I have lost a disk. Which records did I write to, in writes beyond these?
    ListWritten(HighWaterMarks),
    /// Send me these bodies, which I wrote, or send for them.
    SendBodies(Vec<(RecordId, UpdateId, Digest)>),
    /// I hold more streams than I am giving receipts for.
    MoreReceipts,
    /// Those that I have of the bodies that you asked for.
    Bodies(crate::hub::asking_writers::WritersBodies),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Awaited {
    pub id: UpdateId,
    pub position: Position,
    pub lane: Lane,
    pub standing: Standing,
    /// The device that named the position, if the writer has only its word for that.
    pub teller: Option<DeviceId>,
}

/// Keep these records up to date for me, from this vector on.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Subscribe {
    pub vector: VersionVector,
    /// With my own writes that the vector includes, it implies the whole of it.
    pub frontier: VersionVector,
    pub own: HighWaterMarks,
    /// The devices that had all that on disk.
    pub witnesses: Vec<DeviceId>,
    /// All that I have shown or written. A hub that has this much may start me afresh from its own vector.
    pub past: Option<Seen>,
    pub exact: Vec<RecordId>,
    /// Records of which I need a copy as well.
    pub inexact: Vec<RecordId>,
    /// My writes that the vector does not include. A refresh must say which of them it does.
    pub beyond: Vec<UpdateId>,
    /// Records that I can do without, if that is too much trouble. The most wanted come first.
    pub lent: Vec<RecordId>,
    /// The hub has found that updates will not do.
    #[serde(skip)]
    pub needs_copies: bool,
}

impl Subscribe {
    pub fn records(&self) -> impl Iterator<Item = RecordId> {
        self.exact.iter().chain(&self.inexact).copied()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RefreshRequest {
    pub cache: Subscribe,
    /// What is in the cache's records, if you lack some of my positions.
    pub contents: Option<Contents>,
    pub tail: Option<Tail>,
    /// The device will write again what only it has, so it must be able to tell what that is.
    pub is_carrying_on: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Contents {
    /// Each writer's last update.
    pub heads: HighWaterMarks,
    /// For each device, the number up to which there may be updates by writers that `heads` leaves out.
    pub horizons: Prefixes<DeviceId>,
    /// The records that have had too many editors to name, each with how many updates it has.
    pub unnamed: Vec<(RecordId, u32)>,
}

/// What keeps a hub from serving a cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lack {
    /// A copy of some record. It refreshes the rest.
    Copy,
    /// Some of what the cache has.
    Past,
    /// The updates that the cache lacks, which are below its floor.
    Updates,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Query {
    /// Only bring my cache up to date.
    Nothing,
    /// Say if you have all this, which a client of mine saw. Another query follows.
    Vouch(Seen),
    /// Add this record to my cache, and say which texts you have of the fields that I am about to overwrite.
    Keep {
        record: RecordId,
        overwritten: Vec<String>,
    },
    Read {
        record: RecordId,
        /// If my cache has the record exactly: the bodies that it has.
        kept_with: Option<Vec<UpdateId>>,
        /// Bodies that I still have from your earlier answers.
        gathered: Vec<UpdateId>,
        fetch: bool,
    },
    /// Which records have you heard of?
    Known,
    Search(Search),
    List(List),
    Links(Vec<EntryId>),
    Marks {
        known: Option<u32>,
    },
    /// Are this device's writes to the record custodied, leaving out those that it knows about?
    Custody {
        record: RecordId,
        writer: DeviceId,
        known: HighWaterMarks,
    },
    /// How far another device's stand-in for one of the member's writes has got.
    Stage {
        original: UpdateId,
        stand_in: UpdateId,
    },
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) enum Answer {
    #[default]
    Nothing,
    Vouched,
    Known(Known),
    Copy {
        record: Option<(RecordId, Record)>,
        bodies: BTreeMap<UpdateId, Body>,
    },
    Matches {
        /// The fingerprint of the search as the hub took it. Matches for any other would be passed off as complete.
        search: [u8; 8],
        matches: Vec<Match>,
        scope: Scope,
        /// The search stopped short.
        more: bool,
        sent_out: bool,
    },
    Page {
        records: Vec<(RecordId, Record)>,
        next: Option<RecordId>,
        scope: Scope,
    },
    /// The bodies that I have, of those that you asked about.
    Texts(Vec<UpdateId>),
    /// What you asked me to keep is the id of an edit, and so of no record.
    IsAnEdit,
    /// A shelter has said that the record is too large to be sent to me.
    TooLargeToFetch,
    /// With the updates that made those links, which you then depend on.
    Links(Links, Vec<UpdateId>),
    Marks(Marks),
    Custodied,
    Stage {
        original: UpdateId,
        stage: floodline_api::Stage,
    },
}

impl Answer {
    pub fn copies_mut(&mut self) -> Vec<&mut Record> {
        match self {
            Self::Copy { record, .. } => record.iter_mut().map(|(_, record)| record).collect(),
            Self::Matches { matches, .. } => matches.iter_mut().filter_map(|found| found.copy.as_mut()).collect(),
            Self::Page { records, .. } => records.iter_mut().map(|(_, record)| record).collect(),
            _ => Vec::new(),
        }
    }

    /// The records in it, each with whether it is the whole of the hub's copy.
    pub fn copies(&self) -> Vec<(RecordId, &Record, bool)> {
        match self {
            Self::Copy { record, .. } => record.iter().map(|(id, record)| (*id, record, true)).collect(),
            Self::Matches { matches, .. } => {
                matches.iter().filter_map(|found| Some((found.record, found.copy.as_ref()?, !found.abridged))).collect()
            }
            Self::Page { records, .. } => records.iter().map(|(id, record)| (*id, record, true)).collect(),
            Self::Texts(_) => Vec::new(),
            Self::Nothing | Self::Vouched | Self::Known(_) | Self::IsAnEdit | Self::TooLargeToFetch => Vec::new(),
            Self::Links(..) | Self::Marks(_) | Self::Custodied | Self::Stage { .. } => Vec::new(),
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Answered {
    /// The query's.
    pub number: u64,
    pub answer: Answer,
    /// What its records are about, and so on. The reader may well open those next.
    pub subjects: Vec<(RecordId, Record)>,
    /// With a search or a list.
    pub held_back: Option<HeldBack>,
}

impl Answered {
    /// The copies that the hub keeps up to date from now on, until they are returned.
    pub fn leases(&self) -> Vec<(RecordId, &Record)> {
        let whole = self.answer.copies().into_iter().filter(|&(.., whole)| whole);
        let subjects = self.subjects.iter().map(|(id, subject)| (*id, subject));
        whole.map(|(id, record, _)| (id, record)).chain(subjects).collect()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ToMember {
    /// Whether you are one of the camp's keepers.
    Appoint(bool),
    /// Your writes that I have. If that is more than you remember, your disk is old.
    Remember(HighWaterMarks),
    /// I have that write on disk: at this position, or waiting for what it needs.
    Taken(UpdateId, Option<Position>),
    /// Your writes that I am holding back, and whose news they wait for.
    HeldBack(Option<HeldBack>),
    /// Hand these in again: I had no room, or I know of nobody who holds them.
    Resend(Vec<UpdateId>),
    Evidence(Evidence),
    /// The fingerprint of your subscription, as I have it. Refreshes for any other would corrupt your cache.
    Subscribed([u8; 8]),
    Refresh(Refresh),
    /// It follows the refresh that makes it safe to show.
    Answer(Answered),
    /// A contact has begun, and I cannot refresh your cache, or lack a copy that you need.
    Unserved(Lack),
    /// I have given up on these positions in your cache, and you may have shown something in them.
    LostSpans(Vec<Span>),
    /// My first refresh will end some leases, since I have no copies. With this you may be able to keep them.
    Missed(Box<crate::member::Missed>),
    /// The camp has too many leases. Keep only this many of yours.
    Recall(usize),
    /// I had no update to that new record of yours, and will send you each as it comes.
    Confirmed(RecordId),
    Part(Part),
    Written(WrittenPage),
    /// Those that I have of the bodies that you asked for.
    Bodies(Vec<(RecordId, UpdateId, Body)>),
    /// Give me your receipts for these streams, if you hold any of them.
    WantReceipts(Vec<Stream>),
    /// I now have bodies of these records that I lacked when you asked for them.
    BodiesCame(Vec<RecordId>),
    /// Writes of mine that the next refresh rests on, and that no other log has. Keep them if you can.
    LastCopies(Vec<(Handed, Position)>),
    /// Somebody has asked for these bodies, which you wrote and I lack.
    WantBodies(Vec<UpdateId>),
}

/// The next bytes of an encoded refresh or answer.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    /// The length of the whole message.
    pub total: u64,
    pub is_refresh: bool,
    /// With the first part of a refresh: the records that it changes.
    pub changed: Vec<RecordId>,
}

/// Some of the records that a member has written to.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct WrittenPage {
    /// Each with about the room that a copy takes.
    pub records: Vec<(RecordId, u64)>,
    /// The member's writes that the listing has now passed.
    pub through: HighWaterMarks,
    /// Some of those are below the hub's floor, so it cannot tell which records they were to.
    pub has_gap: bool,
}

impl WrittenPage {
    /// More records from a gap, which a shelter has named since. It answers no request, and passes no writes.
    pub fn supplement(records: Vec<(RecordId, u64)>) -> Self {
        Self { records, through: HighWaterMarks::default(), has_gap: true }
    }

    pub fn is_supplement(&self) -> bool {
        self.has_gap && self.through.is_empty()
    }
}

/// Signed proof of who holds these writes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Evidence {
    pub writes: Vec<(UpdateId, Position)>,
    pub receipts: Vec<Receipt>,
    pub notices: Vec<Arc<Notice>>,
    /// For the positions for which the writer would otherwise have only the hub's word.
    pub attestations: Vec<Arc<Attestation>>,
}

/// Brings a cache from one vector to a later one.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Refresh {
    /// The entries that have grown, each with the time that its stream was last written to.
    pub grown: Vec<(Stream, u32, Timestamp)>,
    pub frontier: VersionVector,
    /// The devices that have all that on disk.
    pub witnesses: Vec<DeviceId>,
    /// The cache's vector has positions that the hub lacks, and `grown` takes its place.
    pub afresh: bool,
    /// Leases that this hub cannot bring up to date.
    pub lapsed: Vec<RecordId>,
    /// The entries for the member's own writes that have grown.
    pub heads: HighWaterMarks,
    pub updates: Vec<Arc<Update>>,
    /// Every edit in the places that it brings, if they are few and fewer than three disks have them.
    pub edits: Option<Edits>,
    /// Exact as of the later vector.
    pub copies: Vec<(RecordId, Record)>,
    /// The copies that the member has added, from what its own cache had. The sender knows nothing of them.
    #[serde(skip)]
    pub derived: std::collections::BTreeSet<RecordId>,
}

impl From<SyncMessage> for Message {
    fn from(message: SyncMessage) -> Self {
        Self::Exchange(message)
    }
}

impl From<Copying> for Message {
    fn from(message: Copying) -> Self {
        Self::Copying(message)
    }
}

impl From<ToHub> for Message {
    fn from(message: ToHub) -> Self {
        Self::ToHub(message)
    }
}

impl From<ToMember> for Message {
    fn from(message: ToMember) -> Self {
        Self::ToMember(message)
    }
}
