//! The gossip state: each device's latest signed word on a few topics. Notices flood, and the newer replaces the older.

mod asking;
pub mod attestation;
pub mod audience;
pub mod extension;
pub mod fork_proof;
pub mod positions;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};

use floodline_api::ErasureId;
use floodline_context::Checks;
use floodline_context::fault::Fault;
use floodline_context::rows::{Rows, decode, encode, fingerprint};
use floodline_context::time::ClockDoubts;
use floodline_context::version::{Position, Span, Stream};
use floodline_disk::{Disk, Table};
use floodline_fleet::{Certificate, DistrictId, PublicKey, Role, SecretKey, Signature, SignedMap, edition_alias};
use floodline_membership::Disputes;
use floodline_membership::Membership;
use floodline_membership::erasures::{Dossier, Step};
use floodline_membership::rulings::{Annulment, Ruled, Ruling, Stamp};
use floodline_record::{DeviceId, RecordId, UpdateId};
use serde::{Deserialize, Serialize};

use crate::anchor::Anchor;
use crate::backing::{Backing, Backings, can_back};
use crate::holdings::{BodyRange, Holdings, Lane};
use crate::notices::asking::Asking;
use crate::notices::attestation::Attestation;
use crate::notices::audience::{AskTerms, Audience, Audiences};
use crate::notices::extension::ExtensionTopic;
use crate::notices::fork_proof::ForkProof;
use crate::notices::positions::Positions;
use crate::pledgers::Pledgers;
use crate::volume::Volume;

const NOTICE: &str = "notice";
/// One row for each author lists its forgotten volumes. They add up week by week, so each must take few bytes.
const FORGOTTEN_OF: &[u8] = b"forgotten:";
/// An older folder has a row for each volume, until the volumes are next recalled.
const FORGOTTEN_ONE: &[u8] = b"forgotten ";
/// The start of both kinds of key.
const FORGOTTEN: &[u8] = b"forgotten";
/// Every device stores each notice, so no author may make one larger.
pub const MAX_NOTICE_BYTES: usize = 512 << 10;

/// In the order in which they are passed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    /// Certificates of devices that joined after the fleet set out.
    Enrolled,
    /// Each has a notice to itself, so that a shelter with an old disk cannot replace one that it has forgotten.
    Ruling(Ruling),
    Asks,
    /// Part of a shelter's or a vehicle's receipt for all that it holds, or a handheld's for what they are short of.
    Holdings(Volume),
    Anchor,
    /// Its author has been declared lost, and is running all the same. It has no content.
    Found,
    /// The name of its author's camp, if that was added after the founders set out.
    CampName,
    /// The district map. The fleet's key signs it, so the pin of the latest is [`MAP`].
    Map,
    /// The positions that staff have given camps at this shelter.
    Positions,
    /// Its author has lost a disk, and takes back its earlier receipts in this volume. Only a divided fleet needs it,
    /// since a receipt may have reached districts that its replacement will not. It has no content.
    Retracted(Volume),
    /// Earlier releases ranked a district's publishers by this. Stored ones are kept, and mean nothing.
    BorderCalls,
    /// Positions of writes for which its author, a hub, has found no witness.
    Doubts,
    /// A shelter's or a vehicle's answers to those.
    Attestations,
    /// Proof that this stream's hub has signed two histories of it.
    Fork(Stream),
    /// Which of its author's writes were stamped while its clock was disputed.
    Clock,
    /// What its author, a shelter, has found wrong with the cores in its log.
    Disputes,
    /// One step in the erasure of a person.
    Erasure(ErasureId, Step),
    /// Whatever a later release adds. An older device could not decode any further variant, so there may be none.
    Extension(ExtensionTopic),
}

impl Topic {
    /// Whether every device needs it, and ahead of everything else.
    pub fn is_about_the_membership(self) -> bool {
        self < Self::Asks
            || matches!(self, Self::CampName | Self::Map | Self::BorderCalls | Self::Clock | Self::Disputes)
            || matches!(self, Self::Erasure(..))
            || matches!(self, Self::Extension(topic) if topic.is_ruling())
    }

    /// An undo takes the place of a confirmation, so that no loss of the undo alone can make the erasure final.
    pub fn is_an_undone_confirmation(self, membership: &Membership) -> bool {
        let Self::Erasure(id, Step::Confirmed) = self else { return false };
        membership.erasures.get(id).is_some_and(|case| case.undo().is_some())
    }

    /// Whether repairs and restores must keep it. Its author works the others out afresh.
    pub fn is_durable(self) -> bool {
        self.is_about_the_membership() || self == Self::Positions
    }
}

pub type NoticeKey = (Topic, DeviceId);
/// No device has the number 0.
pub const MAP: NoticeKey = (Topic::Map, DeviceId(0));
pub type Versions = BTreeMap<NoticeKey, u64>;

/// What a device wants brought to it. Taking an ask down tells the carriers that it has been answered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Asks {
    pub bodies: BTreeSet<UpdateId>,
    /// Each is answered by one report from any shelter.
    pub inquiries: BTreeMap<u32, Inquiry>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inquiry {
    pub records: BTreeSet<RecordId>,
    pub names: BTreeSet<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notice {
    pub pin: NoticeKey,
    pub version: u64,
    #[serde(with = "serde_bytes")]
    content: Vec<u8>,
    signature: Signature,
    /// The content of a receipt, which is too long to decode twice, and the number of bytes that follow it.
    #[serde(skip)]
    holdings: OnceLock<Option<(Holdings, usize)>>,
    /// The content of a notice of asks, which replicas in one process share.
    #[serde(skip)]
    asks: OnceLock<Option<Arc<Asks>>>,
}

impl PartialEq for Notice {
    fn eq(&self, other: &Self) -> bool {
        (self.pin, self.version, &self.content, &self.signature)
            == (other.pin, other.version, &other.content, &other.signature)
    }
}

fn signed_bytes(pin: NoticeKey, version: u64, content: &[u8]) -> Vec<u8> {
    encode(&(pin, version, serde_bytes::Bytes::new(content)))
}

pub enum Content {
    Enrolled(Vec<Certificate>),
    Ruling(Ruling, Option<Stamp>),
    Annulment(Annulment),
    Asks(Arc<Asks>),
    Holdings(Holdings),
    Anchor(Anchor),
    Found,
    CampName(String),
    /// The membership decodes the map when the notice is pinned.
    Map,
    Positions(Positions),
    Retracted,
    BorderCalls,
    Doubts(Vec<Span>),
    Attestations(Vec<Attestation>),
    Fork(Box<ForkProof>),
    Clock(ClockDoubts),
    Disputes(Disputes),
    Erasure(Box<Dossier>),
    /// This release cannot read the content.
    Extension,
}

impl Notice {
    pub fn sign(secret: &SecretKey, pin: NoticeKey, version: u64, content: &impl Serialize) -> Self {
        let content = encode(content);
        let signature = secret.sign(NOTICE, &signed_bytes(pin, version, &content));
        Self { pin, version, signature, content, holdings: OnceLock::new(), asks: OnceLock::new() }
    }

    /// The low bits of the version choose between two maps to which two copies of the key gave one number.
    pub fn of_map(map: &SignedMap) -> Self {
        let [high, low, ..] = fingerprint(&map.signature);
        let version = map.version << 16 | u64::from(u16::from_be_bytes([high, low]));
        let content = encode(&(&map.map, &map.lineage, &map.headquarters));
        Self { pin: MAP, version, content, signature: map.signature, holdings: OnceLock::new(), asks: OnceLock::new() }
    }

    /// An earlier map that has something which a later one lacks. Its pin has a number that no device has.
    fn of_superseded_map(map: &SignedMap) -> Self {
        let [a, b, c, d, ..] = fingerprint(&map.signature);
        Self { pin: (Topic::Map, edition_alias(DeviceId(u32::from_be_bytes([a, b, c, d])))), ..Self::of_map(map) }
    }

    /// The map in this notice, if the fleet's key signed it.
    fn verified_map(&self, membership: &Membership) -> Result<Arc<SignedMap>, Fault> {
        membership.checks.once(&[b"map", &encode(self)], || {
            let (map, lineage, headquarters) = decode(&self.content).ok_or(Fault::Garbled)?;
            let map = SignedMap { map, signature: self.signature, lineage, headquarters };
            if [Self::of_map(&map), Self::of_superseded_map(&map)].contains(self)
                && map.is_issued_by(&membership.fleet.root)
            {
                Ok(map)
            } else {
                Err(Fault::Forged)
            }
        })
    }

    /// The same notice. Replicas that share `checks` keep one copy between them, and decode it once.
    pub fn shared(self: Arc<Self>, checks: &Checks) -> Arc<Self> {
        let shared = checks.while_in_use(&[b"notice", &encode(&self.signature)], || self.clone());
        if Arc::ptr_eq(&shared, &self) || shared == self { shared } else { self }
    }

    /// A receipt's holdings, and the rest of its content.
    fn holdings(&self) -> Option<(&Holdings, &[u8])> {
        let decode = || postcard::take_from_bytes(&self.content).ok().map(|(holdings, rest)| (holdings, rest.len()));
        let (holdings, rest) = self.holdings.get_or_init(decode).as_ref()?;
        Some((holdings, &self.content[self.content.len() - rest..]))
    }

    pub fn bytes(&self) -> usize {
        self.content.len() + 80
    }

    pub fn says(&self, content: &impl Serialize) -> bool {
        self.content == encode(content)
    }

    pub fn read(&self) -> Option<Content> {
        Some(match self.pin.0 {
            Topic::Enrolled => Content::Enrolled(decode(&self.content)?),
            Topic::Ruling(Ruling::Annulled(_)) => Content::Annulment(decode(&self.content)?),
            Topic::Ruling(ruling) => Content::Ruling(ruling, self.stamp()),
            Topic::Asks => Content::Asks(self.asks.get_or_init(|| decode(&self.content).map(Arc::new)).clone()?),
            Topic::Holdings(_) => Content::Holdings(self.holdings()?.0.clone()),
            Topic::Anchor => Content::Anchor(decode(&self.content)?),
            Topic::Found => Content::Found,
            Topic::Map => Content::Map,
            Topic::Positions => Content::Positions(decode(&self.content)?),
            Topic::Retracted(_) => Content::Retracted,
            Topic::BorderCalls => Content::BorderCalls,
            Topic::Fork(_) => Content::Fork(decode(&self.content)?),
            Topic::Clock => Content::Clock(decode(&self.content)?),
            Topic::Disputes => Content::Disputes(decode(&self.content)?),
            Topic::Erasure(..) => Content::Erasure(decode(&self.content)?),
            Topic::Extension(_) => Content::Extension,
            Topic::Doubts => Content::Doubts(decode(&self.content)?),
            Topic::Attestations => Content::Attestations(decode(&self.content)?),
            Topic::CampName => Content::CampName(decode(&self.content)?),
        })
    }

    /// Where it goes in a divided fleet. One from before the division stays in its author's district on the map.
    fn audiences(&self, membership: &Membership) -> Audiences {
        let signed = match self.pin.0 {
            Topic::Asks => decode::<(Asks, _)>(&self.content).map(|(_, audiences)| audiences),
            Topic::Holdings(_) => self.holdings().and_then(|(_, rest)| decode(rest)),
            Topic::Anchor => decode::<(Anchor, _)>(&self.content).map(|(_, audiences)| audiences),
            Topic::Positions => None,
            _ => Some(Audience::Fleet.into()),
        };
        signed.unwrap_or_else(|| {
            membership.first_district(self.pin.1).map_or(Audience::Neighbours, Audience::District).into()
        })
    }

    /// The stamp of a ruling's latest repeat. Most notices of rulings hold nothing.
    pub fn stamp(&self) -> Option<Stamp> {
        decode(&self.content).filter(|_| matches!(self.pin.0, Topic::Ruling(Ruling::Lost(_) | Ruling::Revoked(_))))
    }

    pub fn is_signed_with(&self, key: &PublicKey) -> bool {
        key.verifies(NOTICE, &signed_bytes(self.pin, self.version, &self.content), &self.signature)
    }

    pub fn verify(&self, membership: &Membership) -> Result<Content, Fault> {
        let (topic, author) = self.pin;
        if topic == Topic::Map {
            return self.verified_map(membership).map(|_| Content::Map);
        }
        let signed = signed_bytes(self.pin, self.version, &self.content);
        membership.checks.once(&[b"notice", &signed, &encode(&self.signature)], || {
            let entitled = match (topic, membership.get(author).ok_or(Fault::UnknownSigner)?.role) {
                (Topic::Ruling(Ruling::Annulled(_)), _) => {
                    decode::<Annulment>(&self.content).is_some_and(|it| it.is_genuine(&membership.fleet.root))
                }
                (Topic::Ruling(_) | Topic::Positions | Topic::BorderCalls | Topic::Disputes, role) => {
                    role == Role::Shelter
                }
                (Topic::Attestations, role) => role != Role::Handheld,
                (Topic::CampName | Topic::Retracted(_) | Topic::Doubts | Topic::Clock, _) => true,
                (Topic::Fork(stream), _) => {
                    let proof = decode::<ForkProof>(&self.content).ok_or(Fault::Garbled)?;
                    proof.verify(membership)?;
                    proof.stream() == stream
                }
                (Topic::Erasure(id, step), _) => {
                    decode::<Dossier>(&self.content).ok_or(Fault::Garbled)?.verify(membership, id, step, author)?;
                    true
                }
                (Topic::Extension(topic), role) => topic.may_be_signed_by(role),
                (Topic::Map, _) => false,
                (Topic::Enrolled | Topic::Asks | Topic::Holdings(_) | Topic::Anchor | Topic::Found, _) => true,
            };
            if !entitled || self.content.len() > MAX_NOTICE_BYTES {
                return Err(Fault::Forged);
            }
            membership.verify(author, NOTICE, &signed, &self.signature)
        })?;
        self.read().ok_or(Fault::Garbled)
    }
}

#[derive(Default)]
pub struct GossipState {
    notices: BTreeMap<NoticeKey, Arc<Notice>>,
    volumes: BTreeMap<DeviceId, BTreeMap<Volume, Holdings>>,
    /// Each device's volumes together.
    pledgers: Pledgers,
    backings: Backings,
    /// Volumes that this device has no use for, so that peers do not send them again.
    forgotten: Versions,
    asks: Asking,
    /// Where each notice goes. It is empty in a fleet of one district, where all go everywhere.
    audiences: BTreeMap<NoticeKey, Audiences>,
    checks: Checks,
}

impl GossipState {
    pub fn open(disk: &dyn Disk, membership: &mut Membership) -> Self {
        let mut gossip = Self { checks: membership.checks.clone(), ..Self::default() };
        disk.each(Table::State, FORGOTTEN_ONE, |key, version: u64| {
            gossip.forgotten.extend(decode(key).map(|pin| (pin, version)))
        });
        disk.each(Table::State, FORGOTTEN_OF, |key, volumes: BTreeMap<Volume, u64>| {
            let Some(author) = decode(key) else { return };
            gossip
                .forgotten
                .extend(volumes.into_iter().map(|(volume, version)| ((Topic::Holdings(volume), author), version)));
        });
        disk.each(Table::Notices, &[], |_, notice: Notice| {
            let notice = Arc::new(notice).shared(&membership.checks);
            if let Some(content) = notice.read() {
                gossip.pin(membership, notice, content);
            }
        });
        if let Some(map) = membership.fleet.map.clone() {
            let input = [b"enrolled map", &encode(&map.signature)[..]];
            let Ok(notice) = membership.checks.once(&input, || Ok::<_, Infallible>(Notice::of_map(&map)));
            if notice.version > gossip.version(MAP) {
                gossip.notices.insert(MAP, notice);
                gossip.adopt_map(membership, map);
            } else if membership
                .latest_map
                .as_ref()
                .is_some_and(|it| it.signature != map.signature && map.has_news_for(it))
            {
                gossip.keep_superseded_map(membership, map);
                membership.merge_maps();
            }
        }
        gossip.read_audiences(membership);
        gossip
    }

    /// A map from an old copy of the fleet's key may leave out a change, or a publisher whose editions must stay valid.
    /// The last map is then kept and passed on too.
    fn adopt_map(&mut self, membership: &mut Membership, map: Arc<SignedMap>) {
        let last = membership.latest_map.replace(map.clone());
        if let Some(last) = last.filter(|last| last.has_news_for(&map) || !map.certifies_all_of(last)) {
            self.keep_superseded_map(membership, last);
        }
        membership.merge_maps();
    }

    fn keep_superseded_map(&mut self, membership: &mut Membership, map: Arc<SignedMap>) {
        let notice = Notice::of_superseded_map(&map);
        membership.superseded_maps.insert(notice.pin.1, map);
        self.notices.insert(notice.pin, Arc::new(notice));
    }

    fn read_audiences(&mut self, membership: &Membership) {
        let scoped =
            self.notices.values().filter(|notice| membership.is_divided() && !notice.pin.0.is_about_the_membership());
        self.audiences = scoped.map(|notice| (notice.pin, notice.audiences(membership))).collect();
    }

    /// Whether a notice is meant for devices of that district, or with `None`, for border carriers.
    pub fn reaches(&self, pin: NoticeKey, district: Option<DistrictId>) -> bool {
        self.audiences.get(&pin).is_none_or(|audiences| audiences.reach(district))
    }

    pub fn audience_of_receipts(&self, author: DeviceId) -> Option<&Audience> {
        let (latest, _) = self.volumes_of(author).last()?;
        Some(&self.audiences.get(&latest)?.general)
    }

    pub fn terms_of_asks(&self, asker: DeviceId) -> AskTerms<'_> {
        AskTerms(self.audiences.get(&(Topic::Asks, asker)))
    }

    /// The positions whose receipts a device has asked that district for.
    pub fn receipts_wanted(&self, asker: DeviceId, district: Option<DistrictId>) -> impl Iterator<Item = BodyRange> {
        self.audiences.get(&(Topic::Asks, asker)).into_iter().flat_map(move |it| it.receipts_wanted_in(district))
    }

    /// Whether the author has taken back this version of a receipt. The low bits of a version are random.
    pub fn is_retracted(&self, (topic, author): NoticeKey, version: u64) -> bool {
        matches!(topic, Topic::Holdings(volume) if version >> 16 < self.version((Topic::Retracted(volume), author)) >> 16)
    }

    /// After damage, keeps only the durable notices, which no other device may have. The rest is said afresh.
    pub fn salvage(disk: &mut dyn Disk) {
        disk.clear(Table::State, FORGOTTEN);
        for key in disk.keys(Table::Notices, &[]) {
            if !decode(&key).is_some_and(|(topic, _): NoticeKey| topic.is_durable()) {
                disk.delete(Table::Notices, &key);
            }
        }
    }

    pub fn save(disk: &mut dyn Disk, notice: &Notice) {
        disk.save(Table::Notices, &encode(&notice.pin), notice);
    }

    /// `notice` must be verified, and newer than the one that it replaces. Returns whether it is a *setback*: what
    /// was lasting may be so no longer.
    pub fn pin(&mut self, membership: &mut Membership, notice: Arc<Notice>, content: Content) -> bool {
        let (topic, author) = notice.pin;
        self.forgotten.remove(&notice.pin);
        let is_receipt = matches!(topic, Topic::Holdings(_) | Topic::Retracted(_));
        if topic.is_about_the_membership() || (is_receipt && can_back(membership, author)) {
            self.backings.forget();
        }
        if membership.is_divided() && !topic.is_about_the_membership() {
            self.audiences.insert(notice.pin, notice.audiences(membership));
        }
        let replaced = self.notices.insert(notice.pin, notice);
        match (content, topic) {
            (Content::Enrolled(certificates), _) => {
                certificates.iter().for_each(|certificate| _ = membership.admit(certificate));
                membership.counts_towards_lasting(author)
            }
            (Content::Ruling(ruling, stamp), _) => {
                if let Some(earlier) = replaced.and_then(|notice| notice.stamp()) {
                    membership.verdicts.withdraw(Ruled { ruling: ruling.with(Some(earlier)), by: author });
                }
                membership.apply(ruling, author);
                if stamp.is_some() {
                    membership.apply(ruling.with(stamp), author);
                }
                ruling.against().is_some_and(|(device, _)| membership.counts_towards_lasting(device))
            }
            (Content::Annulment(annulment), _) => {
                membership.annul(annulment);
                // A shelter that is back may be one more site that lasting copies must reach.
                true
            }
            (Content::Holdings(new), Topic::Holdings(volume)) => {
                self.replace_volume(author, volume, Some(new)) && membership.counts_towards_lasting(author)
            }
            (Content::Clock(doubts), _) => {
                membership.doubt_clock_of(author, doubts);
                false
            }
            (Content::Disputes(disputes), _) => {
                membership.disputes.insert(author, disputes);
                membership.revision += 1;
                false
            }
            (Content::Erasure(dossier), _) => {
                if let Topic::Erasure(id, step) = topic {
                    membership.erasures.add(id, step, author, *dossier);
                    membership.revision += 1;
                    membership.erasure_revision += 1;
                }
                false
            }
            // Two sites may turn out to be one.
            (Content::CampName(name), _) => membership.name_camp_of(author, name),
            (Content::Map, _) => {
                match self.notices[&(topic, author)].verified_map(membership) {
                    Ok(map) if (topic, author) == MAP => self.adopt_map(membership, map),
                    map => {
                        membership.superseded_maps.extend(map.map(|map| (author, map)));
                        membership.merge_maps();
                    }
                }
                self.read_audiences(membership);
                false
            }
            // On disk it sorts after the receipts, so it has the same effect after a restart.
            (Content::Retracted, Topic::Retracted(volume)) => {
                let receipt = (Topic::Holdings(volume), author);
                self.is_retracted(receipt, self.version(receipt))
                    && self.notices.remove(&receipt).is_some()
                    && self.replace_volume(author, volume, None)
                    && membership.counts_towards_lasting(author)
            }
            (Content::Fork(proof), _) => {
                membership.forked.insert(proof.stream());
                false
            }
            (Content::Doubts(_) | Content::Attestations(_) | Content::BorderCalls | Content::Extension, _) => false,
            (Content::Asks(asks), _) => {
                self.asks.replace(author, asks);
                false
            }
            (
                Content::Holdings(_) | Content::Anchor(_) | Content::Found | Content::Positions(_) | Content::Retracted,
                _,
            ) => false,
        }
    }

    /// Deletes the confirmations of an erasure, if it has been undone.
    pub fn drop_undone_confirmations(&mut self, disk: &mut dyn Disk, membership: &Membership, id: ErasureId) {
        let topic = Topic::Erasure(id, Step::Confirmed);
        if topic.is_an_undone_confirmation(membership) {
            for pin in Vec::from_iter(self.on(topic).map(|notice| notice.pin)) {
                self.notices.remove(&pin);
                disk.delete(Table::Notices, &encode(&pin));
            }
        }
    }

    /// Replaces a volume. Returns whether its author now holds less.
    fn replace_volume(&mut self, author: DeviceId, volume: Volume, new: Option<Holdings>) -> bool {
        let volumes = self.volumes.entry(author).or_default();
        let old = volumes.remove(&volume).unwrap_or_default();
        volumes.extend(new.map(|new| (volume, new)));
        let (pins, parts): (Vec<_>, Vec<_>) = self.volumes_of(author).unzip();
        let signatures: Vec<_> = pins.iter().map(|pin| &self.notices[pin].signature).collect();
        let whole = Holdings::union(&parts, &self.checks, &encode(&signatures));
        let holds_less = old.beyond(&whole).next().is_some();
        self.pledgers.replace(author, whole);
        holds_less
    }

    pub fn volumes_of(&self, author: DeviceId) -> impl Iterator<Item = (NoticeKey, &Holdings)> {
        self.volumes
            .get(&author)
            .into_iter()
            .flatten()
            .map(move |(&volume, holdings)| ((Topic::Holdings(volume), author), holdings))
    }

    pub fn has_old_volumes(&self) -> bool {
        !self.forgotten.is_empty() || self.volumes.values().any(|volumes| volumes.len() > 1)
    }

    /// All but each device's latest, which may yet grow. Each comes with how many are later than it.
    pub fn old_volumes(&self) -> impl Iterator<Item = (DeviceId, Volume, &Holdings, usize)> {
        self.volumes.iter().flat_map(|(&author, volumes)| {
            let old = volumes.iter().rev().enumerate().skip(1);
            old.map(move |(later, (&volume, holdings))| (author, volume, holdings, later))
        })
    }

    pub fn forget_volume(&mut self, disk: &mut dyn Disk, author: DeviceId, volume: Volume) {
        let pin = (Topic::Holdings(volume), author);
        self.forgotten.insert(pin, self.version(pin));
        let key = [FORGOTTEN_OF, &encode(&author)].concat();
        let mut volumes: BTreeMap<Volume, u64> = disk.load(Table::State, &key).unwrap_or_default();
        volumes.insert(volume, self.version(pin));
        disk.save(Table::State, &key, &volumes);
        disk.delete(Table::Notices, &encode(&pin));
        self.notices.remove(&pin);
        self.backings.forget();
        self.replace_volume(author, volume, None);
    }

    /// Stops claiming to have the forgotten volumes. Returns whether there were any.
    pub fn recall_volumes(&mut self, disk: &mut dyn Disk) -> bool {
        disk.clear(Table::State, FORGOTTEN);
        !std::mem::take(&mut self.forgotten).is_empty()
    }

    pub fn get(&self, pin: NoticeKey) -> Option<&Arc<Notice>> {
        self.notices.get(&pin)
    }

    pub fn on(&self, topic: Topic) -> impl Iterator<Item = &Arc<Notice>> {
        self.notices.range((topic, DeviceId(0))..=(topic, DeviceId(u32::MAX))).map(|(_, notice)| notice)
    }

    pub fn bytes(&self) -> usize {
        self.notices.values().map(|notice| notice.bytes()).sum()
    }

    /// The streams that are proved to have two histories. One may come several times.
    pub fn forked_streams(&self) -> impl Iterator<Item = Stream> {
        let from_first = self.notices.range((Topic::Fork(Stream::default()), DeviceId(0))..);
        from_first.map_while(|(&(topic, _), _)| if let Topic::Fork(stream) = topic { Some(stream) } else { None })
    }

    pub fn version(&self, pin: NoticeKey) -> u64 {
        self.get(pin).map(|notice| notice.version).or_else(|| self.forgotten.get(&pin).copied()).unwrap_or(0)
    }

    pub fn versions(&self, about_the_membership: bool) -> Versions {
        let all = self.notices.values().map(|notice| (notice.pin, notice.version)).chain(self.forgotten.clone());
        all.filter(|((topic, _), _)| topic.is_about_the_membership() == about_the_membership).collect()
    }

    pub fn holdings(&self) -> &BTreeMap<DeviceId, Holdings> {
        self.pledgers.receipts()
    }

    pub fn holders(&self, body_range: BodyRange) -> impl Iterator<Item = DeviceId> + '_ {
        self.pledgers.of(body_range).into_iter()
    }

    /// Of the devices that `count`, those that hold a position, and the last position up to which it is the same ones.
    pub fn holders_at(&self, lane: Lane, at: Position, counts: impl Fn(DeviceId) -> bool) -> (Vec<DeviceId>, u32) {
        self.pledgers.at(lane, at, counts)
    }

    /// A device that has only been heard of in a greeting may not count yet, so nothing may be evicted on this alone.
    pub fn backing<'a>(&'a self, membership: &'a Membership) -> impl FnMut(BodyRange) -> Backing {
        self.backings.reader(membership, &self.pledgers)
    }

    /// Whether any device but that one has pledged the position, in either lane.
    pub fn speaks_of(&self, position: Position, but: DeviceId) -> bool {
        self.holdings().iter().any(|(&holder, holdings)| {
            holder != but && BodyRange::both(position).into_iter().any(|body_range| holdings.covers(body_range))
        })
    }

    pub fn asks(&self) -> &BTreeMap<DeviceId, Arc<Asks>> {
        self.asks.by_asker()
    }

    /// The devices that ask for a body, in order.
    pub fn askers_of(&self, body: UpdateId) -> impl Iterator<Item = DeviceId> {
        self.asks.askers_of(body)
    }

    pub fn content_of(&self, me: DeviceId, topic: Topic) -> Option<Content> {
        self.get((topic, me))?.read()
    }

    /// The certificates that this device has announced, and `more`.
    pub fn certificates_with(&self, me: DeviceId, mut more: Vec<Certificate>) -> Vec<Certificate> {
        if let Some(Content::Enrolled(own)) = self.content_of(me, Topic::Enrolled) {
            more.extend(own);
        }
        more.sort_by_key(|certificate| (certificate.claims.device, certificate.claims.link_key));
        more.dedup();
        more
    }
}
