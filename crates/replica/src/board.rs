//! The notice board: each device's latest signed word on a few topics. Notices flood, and a newer one replaces an older.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_disk::{Disk, Table};
use floodline_fleet::{Certificate, Role, SecretKey, Signature};
use floodline_record::{DeviceId, RecordId, UpdateId};
use serde::{Deserialize, Serialize};

use crate::anchor::Anchor;
use crate::holdings::{Holdings, Lot};
use crate::roll::{Fault, Roll, Ruling};
use crate::rows::{Rows, decode, encode};

const NOTICE: &str = "notice";
const MAX_NOTICE_BYTES: usize = 512 << 10;

/// In the order in which they are passed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Topic {
    /// Certificates of devices that joined after the fleet set out.
    Enrolled,
    /// Each has a notice to itself, so that a shelter with an old disk cannot replace one that it has forgotten.
    Ruling(Ruling),
    Asks,
    /// A shelter's or a vehicle's receipt for all that it holds, or a handheld's for what they are short of.
    Holdings,
    Anchor,
}

impl Topic {
    /// Whether every device needs it, and ahead of everything else.
    pub fn is_about_the_roll(self) -> bool {
        self < Self::Asks
    }
}

pub(crate) type Pin = (Topic, DeviceId);
pub(crate) type Versions = BTreeMap<Pin, u64>;

/// What a device wants brought to it. Taking an ask down tells the carriers that it has been answered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Asks {
    pub bodies: BTreeSet<UpdateId>,
    /// Each is answered by one report from any shelter.
    pub inquiries: BTreeMap<u32, Inquiry>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Inquiry {
    pub records: BTreeSet<RecordId>,
    pub names: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub pin: Pin,
    pub version: u64,
    #[serde(with = "serde_bytes")]
    content: Vec<u8>,
    signature: Signature,
}

pub(crate) enum Content {
    Enrolled(Vec<Certificate>),
    Ruling(Ruling),
    Asks(Asks),
    Holdings(Holdings),
    Anchor(Anchor),
}

impl Notice {
    pub fn sign(secret: &SecretKey, pin: Pin, version: u64, content: &impl Serialize) -> Self {
        let content = encode(content);
        Self { pin, version, signature: secret.sign(NOTICE, &encode(&(pin, version, &content))), content }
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
            Topic::Ruling(ruling) => Content::Ruling(ruling),
            Topic::Asks => Content::Asks(decode(&self.content)?),
            Topic::Holdings => Content::Holdings(decode(&self.content)?),
            Topic::Anchor => Content::Anchor(decode(&self.content)?),
        })
    }

    pub fn verify(&self, roll: &Roll) -> Result<Content, Fault> {
        let (topic, author) = self.pin;
        let signed = encode(&(self.pin, self.version, &self.content));
        roll.checks.once(&[b"notice", &signed, &encode(&self.signature)], || {
            let entitled = match (topic, roll.get(author).ok_or(Fault::UnknownSigner)?.role) {
                (Topic::Ruling(_), role) => role == Role::Shelter,
                (Topic::Enrolled | Topic::Asks | Topic::Holdings | Topic::Anchor, _) => true,
            };
            if !entitled || self.content.len() > MAX_NOTICE_BYTES {
                return Err(Fault::Forged);
            }
            roll.verify(author, NOTICE, &signed, &self.signature)
        })?;
        self.read().ok_or(Fault::Garbled)
    }
}

#[derive(Default)]
pub(crate) struct Board {
    notices: BTreeMap<Pin, Arc<Notice>>,
    holdings: BTreeMap<DeviceId, Holdings>,
    asks: BTreeMap<DeviceId, Asks>,
    /// Grows whenever a lasting holder turns out to hold less than was thought.
    setbacks: u64,
}

impl Board {
    pub fn open(disk: &dyn Disk, roll: &mut Roll) -> Self {
        let mut board = Self::default();
        disk.each(Table::Notices, &[], |_, notice: Notice| {
            if let Some(content) = notice.read() {
                board.pin(roll, Arc::new(notice), content);
            }
        });
        board
    }

    pub fn save(disk: &mut dyn Disk, notice: &Notice) {
        disk.save(Table::Notices, &encode(&notice.pin), notice);
    }

    /// `notice` must be verified, and newer than the one that it replaces.
    pub fn pin(&mut self, roll: &mut Roll, notice: Arc<Notice>, content: Content) {
        let author = notice.pin.1;
        match content {
            Content::Enrolled(certificates) => {
                certificates.iter().for_each(|certificate| _ = roll.admit(certificate));
                self.setbacks += 1;
            }
            Content::Ruling(ruling) => {
                roll.apply(ruling);
                self.setbacks += 1;
            }
            Content::Asks(asks) => _ = self.asks.insert(author, asks),
            Content::Anchor(_) => {}
            Content::Holdings(new) => {
                // With few shelters, vehicles and handhelds make up the number of lasting copies.
                let counts =
                    roll.has_few_shelters() || roll.get(author).is_some_and(|author| author.role == Role::Shelter);
                let shrank = |old: &Holdings| old.lots().any(|lot| !new.covers(lot));
                self.setbacks += u64::from(counts && self.holdings.get(&author).is_some_and(shrank));
                self.holdings.insert(author, new);
            }
        }
        self.notices.insert(notice.pin, notice);
    }

    pub fn get(&self, pin: Pin) -> Option<&Arc<Notice>> {
        self.notices.get(&pin)
    }

    pub fn on(&self, topic: Topic) -> impl Iterator<Item = &Arc<Notice>> {
        self.notices.range((topic, DeviceId(0))..=(topic, DeviceId(u32::MAX))).map(|(_, notice)| notice)
    }

    pub fn bytes(&self) -> usize {
        self.notices.values().map(|notice| notice.bytes()).sum()
    }

    pub fn version(&self, pin: Pin) -> u64 {
        self.get(pin).map_or(0, |notice| notice.version)
    }

    pub fn versions(&self, about_the_roll: bool) -> Versions {
        let chosen = self.notices.values().filter(|notice| notice.pin.0.is_about_the_roll() == about_the_roll);
        chosen.map(|notice| (notice.pin, notice.version)).collect()
    }

    pub fn setbacks(&self) -> u64 {
        self.setbacks
    }

    pub fn holdings(&self) -> &BTreeMap<DeviceId, Holdings> {
        &self.holdings
    }

    pub fn holders(&self, lot: Lot) -> impl Iterator<Item = DeviceId> + '_ {
        self.holdings.iter().filter(move |(_, holdings)| holdings.covers(lot)).map(|(&holder, _)| holder)
    }

    pub fn asks(&self) -> &BTreeMap<DeviceId, Asks> {
        &self.asks
    }
}
