//! Erasures: which entries shelters have ruled must be hidden, and which must be destroyed.
//!
//! An erasure takes up to four [`Step`]s. Each has a notice of its own, which proves itself, and the state depends only
//! on which notices a device has. So all devices come to agree, and an erasure that is final stays so.
//!
//! A signature cannot show whether a confirmation came before an undo. A stolen shelter could therefore confirm an order
//! that was undone long ago. So a shelter's confirmation is final only once another device has witnessed it, and a device
//! that knows of an undo witnesses nothing.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{EntryId, ErasureId, ErasureState, MAX_ERASED_ENTRIES, MAX_STAFF_BYTES};
use floodline_context::fault::Fault;
use floodline_context::rows::encode;
use floodline_fleet::{Authority, Role, SecretKey, Signature};
use floodline_record::{DeviceId, RecordId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::condemned::SharedCondemned;
use crate::{Membership, Site};

const ORDER: &str = "erasure";
const CONFIRMATION: &str = "erasure confirmation";
const FLEETS_CONFIRMATION: &str = "erasure confirmation by the fleet";

/// Notices are passed on in this order, so a device hears of an undo or a witness before it could witness anything itself.
/// Stores hold this encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Step {
    /// Its author has witnessed a shelter's confirmation, or has been given the fleet's.
    Final,
    Undone,
    Confirmed,
    Ordered,
}

/// Who took a step. The time is only shown.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Act {
    pub by: DeviceId,
    pub staff: String,
    pub at: Timestamp,
}

/// It has no personal data in clear, since every device keeps it for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    pub act: Act,
    /// Tells an order from an earlier one with the same words that has been undone.
    pub nonce: u64,
    /// With what tells an import of each: a record's import keys, or the prints of a guest's names and their copy keys.
    pub entries: BTreeMap<EntryId, BTreeSet<String>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Confirmation {
    pub act: Act,
    /// The signature is the fleet's, and the shelter in `act` has only passed it on.
    pub is_the_fleets: bool,
    signature: Signature,
}

/// The content of each of an erasure's notices.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dossier {
    pub order: Order,
    signature: Signature,
    pub confirmation: Option<Confirmation>,
    pub undo: Option<Act>,
}

/// The coordinator's confirmation of the order that has this [`Dossier::digest`].
pub fn confirm_as_fleet(authority: &Authority, digest: &str) -> Signature {
    authority.sign(FLEETS_CONFIRMATION, digest.as_bytes())
}

impl Dossier {
    pub fn of_order(secret: &SecretKey, order: Order) -> Self {
        Self { signature: secret.sign(ORDER, &encode(&order)), order, confirmation: None, undo: None }
    }

    pub fn confirmed(&self, secret: &SecretKey, act: Act, fleets: Option<Signature>) -> Self {
        let signature = fleets.unwrap_or_else(|| secret.sign(CONFIRMATION, &encode(&(self.digest(), &act))));
        let confirmation = Some(Confirmation { act, is_the_fleets: fleets.is_some(), signature });
        Self { confirmation, undo: None, ..self.clone() }
    }

    pub fn undone(&self, act: Act) -> Self {
        Self { confirmation: None, undo: Some(act), ..self.clone() }
    }

    fn hash(&self) -> blake3::Hash {
        blake3::hash(&encode(&self.order))
    }

    pub fn digest(&self) -> String {
        self.hash().to_hex().to_string()
    }

    pub fn id(&self) -> ErasureId {
        ErasureId(u64::from_be_bytes(std::array::from_fn(|at| self.hash().as_bytes()[at])))
    }

    /// A stolen shelter can enrol handhelds, so those witness nothing.
    pub fn may_be_witnessed_by(&self, membership: &Membership, device: DeviceId) -> bool {
        self.confirmation.as_ref().is_some_and(|it| it.act.by != device)
            && membership.get(device).is_some_and(|it| it.role != Role::Handheld)
    }

    /// Checks that `author` may announce that step of the erasure `id` with this dossier.
    pub fn verify(&self, membership: &Membership, id: ErasureId, step: Step, author: DeviceId) -> Result<(), Fault> {
        let claims = |device| membership.get(device).ok_or(Fault::UnknownSigner);
        let require = |holds: bool| if holds { Ok(()) } else { Err(Fault::Forged) };
        let acts = [Some(&self.order.act), self.confirmation.as_ref().map(|it| &it.act), self.undo.as_ref()];
        for act in acts.into_iter().flatten() {
            require(claims(act.by)?.role == Role::Shelter && act.staff.len() <= MAX_STAFF_BYTES)?;
        }
        require(self.id() == id && self.order.entries.len() <= MAX_ERASED_ENTRIES)?;
        let orderer = self.order.act.by;
        membership.verify(orderer, ORDER, &encode(&self.order), &self.signature)?;
        match (step, &self.confirmation, &self.undo) {
            (Step::Ordered, None, None) => require(author == orderer),
            (Step::Undone, None, Some(undo)) => require(author == undo.by),
            (Step::Final, Some(Confirmation { is_the_fleets: true, signature, .. }), None) => {
                require(membership.fleet.root.verifies(FLEETS_CONFIRMATION, self.digest().as_bytes(), signature))
            }
            (Step::Confirmed | Step::Final, Some(Confirmation { act, is_the_fleets: false, signature }), None) => {
                membership.verify(act.by, CONFIRMATION, &encode(&(self.digest(), act)), signature)?;
                require(Site::of(claims(act.by)?) != Site::of(claims(orderer)?))?;
                claims(author)?;
                require(if step == Step::Final {
                    self.may_be_witnessed_by(membership, author)
                } else {
                    author == act.by
                })
            }
            _ => Err(Fault::Forged),
        }
    }
}

/// What a device has heard of one erasure.
#[derive(Default)]
pub struct Case(BTreeMap<(Step, DeviceId), Dossier>);

impl Case {
    fn at(&self, step: Step) -> impl Iterator<Item = &Dossier> {
        self.0.range((step, DeviceId(0))..=(step, DeviceId(u32::MAX))).map(|(_, dossier)| dossier)
    }

    /// That of the step which decides the state.
    pub fn dossier(&self) -> &Dossier {
        self.0.values().next().expect("a case begins with a notice")
    }

    pub fn state(&self) -> ErasureState {
        match self.0.keys().next() {
            Some((Step::Final, _)) => ErasureState::Final,
            Some((Step::Undone, _)) => ErasureState::Undone,
            Some((Step::Confirmed, _)) => ErasureState::Confirmed,
            Some((Step::Ordered, _)) | None => ErasureState::Ordered,
        }
    }

    pub fn undo(&self) -> Option<&Act> {
        self.at(Step::Undone).find_map(|dossier| dossier.undo.as_ref())
    }

    pub fn is_confirmed_by(&self, device: DeviceId) -> bool {
        self.0.contains_key(&(Step::Confirmed, device))
    }
}

#[derive(Default)]
pub struct Erasures {
    cases: BTreeMap<ErasureId, Case>,
    /// The erasures that have named each entry, or each of an entry's traces as [`EntryId::imported_as`] gives it.
    naming: BTreeMap<EntryId, BTreeSet<ErasureId>>,
    /// The ids of the guests among those entries, without their rosters.
    guests: BTreeSet<String>,
    pub condemned: SharedCondemned,
}

impl Erasures {
    /// Takes a notice that has been verified.
    pub fn add(&mut self, id: ErasureId, step: Step, author: DeviceId, dossier: Dossier) {
        for (entry, traces) in &dossier.order.entries {
            let keys = traces.iter().map(|key| EntryId::imported_as(key));
            self.guests.extend(entry.guest.clone());
            if step == Step::Final {
                self.condemned.add(entry);
            }
            keys.chain([entry.clone()]).for_each(|named| _ = self.naming.entry(named).or_default().insert(id));
        }
        self.cases.entry(id).or_default().0.insert((step, author), dossier);
    }

    pub fn is_empty(&self) -> bool {
        self.cases.is_empty() && self.condemned.get().is_empty()
    }

    pub fn get(&self, id: ErasureId) -> Option<&Case> {
        self.cases.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ErasureId, &Case)> {
        self.cases.iter().map(|(&id, case)| (id, case))
    }

    pub fn undone(&self) -> impl Iterator<Item = ErasureId> {
        self.iter().filter(|(_, case)| case.undo().is_some()).map(|(id, _)| id)
    }

    fn standing<'a>(&'a self, ids: &'a BTreeSet<ErasureId>) -> impl Iterator<Item = &'a Order> {
        let cases = ids.iter().map(|id| &self.cases[id]);
        cases.filter(|case| case.state() != ErasureState::Undone).map(|case| &case.dossier().order)
    }

    /// Whether an erasure that has not been undone names that entry or import key, or the record that the entry is in.
    /// What has been destroyed stays hidden even if damage has taken its erasure's notices.
    pub fn hides(&self, entry: &EntryId) -> bool {
        let is_named = |entry| self.naming.get(entry).is_some_and(|ids| self.standing(ids).next().is_some());
        is_named(entry)
            || (entry.guest.is_some() && is_named(&entry.record.into()))
            || self.condemned.get().takes(entry)
    }

    /// The orders that have not been undone, and that name that entry or trace.
    pub fn orders_naming(&self, entry: &EntryId) -> impl Iterator<Item = &Order> + use<'_> {
        self.naming.get(entry).into_iter().flat_map(|ids| self.standing(ids))
    }

    pub fn has_named_guests(&self) -> bool {
        !self.guests.is_empty()
    }

    /// Whether any erasure has named a guest with this id, on any roster.
    pub fn has_named_guest(&self, guest: &str) -> bool {
        self.guests.contains(guest)
    }

    /// The hidden guests of a roster, each with their traces.
    pub fn hidden_guests(&self, roster: RecordId) -> BTreeMap<EntryId, BTreeSet<String>> {
        let named = self.naming.range(EntryId::from(roster)..).take_while(|(entry, _)| entry.record == roster);
        let guests = named.filter(|(entry, _)| entry.guest.is_some() && self.hides(entry));
        let prints = |entry, ids| self.standing(ids).filter_map(move |order| order.entries.get(entry)).flatten();
        let destroyed = Vec::from_iter(self.condemned.get().guests_of(roster).map(|it| (it.clone(), BTreeSet::new())));
        let guests = guests.map(|(entry, ids)| (entry.clone(), prints(entry, ids).cloned().collect()));
        destroyed.into_iter().chain(guests).collect()
    }
}

impl Membership {
    /// The confirmations of the erasures that are `due` which this device is entitled to witness.
    pub fn confirmations_to_witness(
        &self,
        me: DeviceId,
        is_due: impl Fn(&ErasureId) -> bool,
    ) -> Vec<(ErasureId, Dossier)> {
        let is_sound = |dossier: &&Dossier| {
            let signers = dossier.confirmation.iter().map(|it| it.act.by).chain([dossier.order.act.by]);
            let sites = BTreeSet::from_iter(signers.clone().filter_map(|it| Some(self.site_of(self.get(it)?))));
            sites.len() == 2
                && !signers.chain([me]).any(|signer| self.is_revoked(signer))
                && dossier.may_be_witnessed_by(self, me)
                && dossier.verify(self, dossier.id(), Step::Final, me).is_ok()
        };
        let waiting = self.erasures.iter().filter(|(id, case)| case.state() == ErasureState::Confirmed && is_due(id));
        waiting.filter_map(|(id, case)| Some((id, case.at(Step::Confirmed).find(is_sound)?.clone()))).collect()
    }
}
