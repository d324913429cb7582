//! Receipts, what a set of them proves, and which copies may therefore be dropped.
//!
//! Receipts spread as [`notices`], and speak of the bundles in a [`body_store`]. This layer knows nothing of links.

pub mod anchor;
pub mod backing;
pub mod body_store;
pub mod bundle;
pub mod changed_bodies;
pub mod claims;
pub mod disproof;
pub mod headcount;
pub mod holdings;
#[cfg(test)]
mod model;
pub mod notices;
mod pledgers;
pub mod release;
pub mod sheltered;
mod unjudged;
mod unpacked;
pub mod volume;

use std::collections::BTreeSet;

use floodline_api::Stage;
use floodline_context::fault::Fault;
use floodline_context::rows::encode;
use floodline_fleet::{Claims, Role, SecretKey, Signature};
pub use floodline_membership::COPIES;
use floodline_membership::{Membership, Site};
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::holdings::{BodyRange, Holdings};
use crate::notices::GossipState;

const RECEIPT: &str = "receipt";

/// A keeper's pledge to its own camp. Shelters and vehicles pledge to the whole valley, by notice.
///
/// Like everything else that a replica says, it leaves only after the sync of what it speaks of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub holder: DeviceId,
    pub holdings: Holdings,
    signature: Signature,
}

impl Receipt {
    pub fn sign(secret: &SecretKey, holder: DeviceId, holdings: Holdings) -> Self {
        Self { holder, signature: secret.sign(RECEIPT, &encode(&holdings)), holdings }
    }

    pub fn verify(&self, membership: &Membership) -> Result<(), Fault> {
        membership.verify(self.holder, RECEIPT, &encode(&self.holdings), &self.signature)
    }
}

/// How far a write has got, as its writer cares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Saved,
    Custodied,
    Lasting,
    /// Lasting, and the writer may let go of it.
    Settled,
}

impl Standing {
    pub fn stage(self) -> Stage {
        match self {
            Self::Saved => Stage::Saved,
            Self::Custodied => Stage::Custodied,
            Self::Lasting | Self::Settled => Stage::Lasting,
        }
    }
}

fn living(membership: &Membership, device: DeviceId) -> Option<&Claims> {
    membership.get(device).filter(|_| !membership.is_lost(device))
}

/// Counts distinct sites up to [`COPIES`], without allocating.
#[derive(Default)]
struct FewSites {
    sites: [Option<Site>; COPIES],
    count: usize,
}

impl FewSites {
    fn add(&mut self, site: Option<Site>) {
        if site.is_some() && self.count < COPIES && !self.sites.contains(&site) {
            self.sites[self.count] = site;
            self.count += 1;
        }
    }
}

/// The devices known to hold something whole, firmest first. Those declared lost do not count.
pub struct Holders<'a> {
    membership: &'a Membership,
    devices: Vec<&'a Claims>,
}

impl<'a> Holders<'a> {
    pub fn new(membership: &'a Membership, devices: impl IntoIterator<Item = DeviceId>) -> Self {
        Self::of_living(membership, devices.into_iter().filter_map(|device| living(membership, device)).collect())
    }

    fn of_living(membership: &'a Membership, mut devices: Vec<&'a Claims>) -> Self {
        devices.sort_by_key(|device| (std::cmp::Reverse(device.role), device.device));
        devices.dedup_by_key(|device| device.device);
        Self { membership, devices }
    }

    /// As `new`, but it stops once it has shelters at three sites, which prove all that can be proved. A whole district
    /// may hold the same bundle. Use it only where nothing depends on who else does.
    pub fn sufficient(membership: &'a Membership, devices: impl IntoIterator<Item = DeviceId>) -> Self {
        let devices = devices.into_iter();
        let (mut taken, mut sites) = (Vec::with_capacity(devices.size_hint().1.unwrap_or(0)), FewSites::default());
        for device in devices.filter_map(|device| living(membership, device)) {
            taken.push(device);
            sites.add(membership.lasting_site(device));
            if sites.count == COPIES {
                break;
            }
        }
        Self::of_living(membership, taken)
    }

    pub fn count(&self) -> usize {
        self.devices.len()
    }

    /// The sites at which a shelter holds it.
    pub fn sites(&self) -> BTreeSet<Site> {
        let shelters = self.devices.iter().take_while(|device| device.role == Role::Shelter);
        let mut sites = BTreeSet::new();
        sites.extend(shelters.filter_map(|device| self.membership.lasting_site(device)));
        sites
    }

    /// Whether a shelter or a vehicle has it.
    pub fn has_firm(&self) -> bool {
        self.devices.first().is_some_and(|device| device.role > Role::Handheld)
    }

    pub fn has_shelter(&self) -> bool {
        self.devices.first().is_some_and(|device| device.role == Role::Shelter)
    }

    pub fn is_custodied(&self) -> bool {
        self.count() >= COPIES && self.has_shelter()
    }

    /// Whether it has reached as many sites as it is meant to. That is at least one, even if every camp's shelter is lost.
    pub fn is_spread(&self) -> bool {
        let (mut sites, needed) = (FewSites::default(), COPIES.min(self.membership.shelter_sites().len()));
        self.devices.iter().take_while(|device| device.role == Role::Shelter).any(|device| {
            sites.add(self.membership.lasting_site(device));
            sites.count >= needed.max(1)
        })
    }

    /// Whether it has further to go, and only shelters have it. If they are gone, nobody will take it on.
    pub fn is_stalled(&self) -> bool {
        !self.is_spread() && self.devices.iter().all(|device| device.role == Role::Shelter)
    }

    /// Whether a device may let go of its copy. It counts only on firmer roles than its own, and a
    /// shelter never lets go, so devices cannot each count on the others.
    pub fn relieve(&self, role: Role) -> bool {
        self.has_shelter() && self.devices.get(COPIES - 1).is_some_and(|device| device.role > role)
    }

    /// A writer's own copy is the least firm of all, whatever its role: its log has another.
    pub fn standing(&self) -> Standing {
        match (self.is_custodied(), self.is_spread(), self.relieve(Role::Handheld)) {
            (false, ..) => Standing::Saved,
            (true, false, _) => Standing::Custodied,
            (true, true, false) => Standing::Lasting,
            (true, true, true) => Standing::Settled,
        }
    }

    /// A few of them that prove as much as all of them do.
    pub fn witnesses(&self) -> BTreeSet<DeviceId> {
        let mut sites = BTreeSet::new();
        let shelters = self
            .devices
            .iter()
            .filter(|device| self.membership.lasting_site(device).is_some_and(|site| sites.insert(site)));
        shelters.take(COPIES).chain(self.devices.iter().take(COPIES)).map(|device| device.device).collect()
    }
}

/// Whether rulings have left fewer than three sites, and so lowered the bar for *lasting*. A shelter that nobody has heard
/// of may be about to raise it again, so a device with ample room then lets go of nothing for being lasting.
pub fn is_bar_lowered(membership: &Membership) -> bool {
    let mut sites = membership.certificates().filter_map(|it| membership.lasting_site(&it.claims));
    membership.has_few_shelters() && sites.any(|site| !membership.shelter_sites().contains(&site))
}

impl GossipState {
    /// Those whose notices pledge the whole of a lot.
    pub fn holders_of<'a>(&self, membership: &'a Membership, body_range: BodyRange) -> Holders<'a> {
        Holders::new(membership, self.holders(body_range))
    }
}
