//! How well the receipts of shelters and vehicles back each of this device's bundles.
//!
//! A device that is short of room asks that about every bundle every few seconds. The answers change only when a vehicle
//! brings receipts, so they are kept until then.

use std::cell::RefCell;
use std::collections::BTreeMap;

use floodline_fleet::Role;
use floodline_membership::Membership;
use floodline_record::DeviceId;

use super::Holders;
use super::holdings::BodyRange;
use super::pledgers::Pledgers;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Backing {
    NoShelter,
    /// A shelter has it, but shelters and vehicles do not make three copies.
    Short,
    /// They do, but it has yet to reach enough sites.
    Firm,
    Spread,
}

/// A handheld's receipts have no bearing on any [`Backing`].
pub fn can_back(membership: &Membership, device: DeviceId) -> bool {
    membership.get(device).is_some_and(|it| it.role > Role::Handheld)
}

#[derive(Default)]
pub struct Backings(RefCell<BTreeMap<BodyRange, Backing>>);

impl Backings {
    /// Call it when the membership changes, or the receipts of a device that [`can_back`].
    pub fn forget(&mut self) {
        self.0.get_mut().clear();
    }

    pub fn reader<'a>(
        &'a self,
        membership: &'a Membership,
        pledgers: &'a Pledgers,
    ) -> impl FnMut(BodyRange) -> Backing {
        move |body_range| {
            *self.0.borrow_mut().entry(body_range).or_insert_with(|| {
                let backers = pledgers.of(body_range).into_iter().filter(|&it| can_back(membership, it));
                match Holders::sufficient(membership, backers) {
                    holders if !holders.has_shelter() => Backing::NoShelter,
                    holders if !holders.relieve(Role::Handheld) => Backing::Short,
                    holders if !holders.is_spread() => Backing::Firm,
                    _ => Backing::Spread,
                }
            })
        }
    }
}
