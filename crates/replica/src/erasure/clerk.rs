//! A shelter's rulings on erasures, and any device's list of them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{
    EntryId, ErasedEntry, Erasure, ErasureAct, ErasureId, ErasureRuling, ErasureState, IMPORT_KEY, Kind,
    MAX_ERASED_ENTRIES, MAX_STAFF_BYTES, Refusal, Straggler, name_print,
};
use floodline_fleet::{Role, SecretKey, Signature};
use floodline_membership::erasures::{Act, Case, Dossier, Order, Step};
use floodline_record::{Record, RecordId, Slot};

use super::kin::Kin;
use crate::client::Presenter;
use crate::index::Mentions;

/// An order keeps at most so many names' prints or import keys for each entry, and no longer ones.
const MAX_TRACES: (usize, usize) = (8, 64);
/// The same for the keys by which copies of a guest are known.
const MAX_COPY_KEYS: usize = 16;

pub(crate) struct Clerk<'a>(pub Presenter<'a>);

fn invalid<T>(advice: impl Into<String>) -> Result<T, Refusal> {
    Err(Refusal::Invalid(advice.into()))
}

fn import_keys(record: &Record) -> impl Iterator<Item = String> {
    let values = record.fields.get(IMPORT_KEY).into_iter().flat_map(|field| &field.values);
    values.filter_map(|value| match &value.slot {
        Slot::Short(json) => json.parse().as_str().map(String::from),
        _ => None,
    })
}

impl Clerk<'_> {
    fn is_at_a_shelter(&self) -> bool {
        self.0.local.me.role == Role::Shelter
    }

    fn record(&self, id: RecordId) -> Option<Record> {
        self.0.local.own_copy(id).filter(|_| self.is_at_a_shelter())
    }

    fn names(&self, entry: &EntryId) -> BTreeSet<String> {
        let mentions = Mentions::in_record(entry.record, &self.record(entry.record).unwrap_or_default());
        let current = mentions.names.into_iter().filter(|(bearer, _)| bearer == entry).map(|(_, name)| name);
        current.chain(self.0.local.log.index().former_names(self.0.local.disk, entry)).collect()
    }

    /// What tells an import of the entry. It fails unless the entry is a person's, and is here.
    fn traces(&self, entry: &EntryId) -> Result<BTreeSet<String>, Refusal> {
        let Some(record) = self.record(entry.record).filter(|record| record.origin.is_some()) else {
            return invalid(format!("{entry} has not reached this shelter: check the id, or wait for a vehicle"));
        };
        let traces: Vec<_> = match (entry.guest_field(), record.origin.map(|origin| origin.kind)) {
            (None, Some(Kind::Person | Kind::Sighting)) => import_keys(&record).collect(),
            (None, _) => {
                return invalid(format!("{entry} is no person's record: name a roster's guest as ROSTER.GUEST"));
            }
            (Some(field), _) if !record.fields.contains_key(&*field) && !self.is_destroyed(entry) => {
                return invalid(format!("{entry} is not on that roster here: check the id, or wait for a vehicle"));
            }
            (Some(_), _) => self.names(entry).iter().map(|name| name_print(entry.record, name)).collect(),
        };
        Ok(traces.into_iter().filter(|trace| trace.len() <= MAX_TRACES.1).take(MAX_TRACES.0).collect())
    }

    /// An order's entries, each with all that tells an import or a copy of it.
    fn traced(&self, kin: &mut Kin, entries: Vec<EntryId>) -> Result<BTreeMap<EntryId, BTreeSet<String>>, Refusal> {
        let mut traced = BTreeMap::new();
        for entry in entries {
            let mut traces = self.traces(&entry)?;
            // Each import adds keys of rows, and a copy that shares a row nearly always shares its cells too.
            let mut keys = Vec::from_iter(kin.copy_keys(&entry));
            keys.sort_by_key(|key| floodline_api::is_a_row_key(key));
            traces.extend(keys.into_iter().take(MAX_COPY_KEYS));
            traced.insert(entry, traces);
        }
        Ok(traced)
    }

    /// Refuses an order that would destroy anything of somebody whom it does not name, or of two people.
    fn check_reach<T>(&self, kin: &mut Kin, entries: &BTreeMap<EntryId, T>) -> Result<(), String> {
        if let Some([one, other]) = kin.two_people_among(entries) {
            return Err(format!("staff have ruled that {one} and {other} are different people"));
        }
        // Every release takes the marks of a guest `B/12` for those of a guest `B`.
        for entry in entries.keys() {
            let mut overlapping = kin.guests_under(entry).into_iter();
            if let Some(other) = overlapping.find(|it| !entries.contains_key(it) && !self.is_destroyed(it)) {
                return Err(format!("the id of {other} begins with that of {entry}, so their notes would go too"));
            }
        }
        Ok(())
    }

    fn is_destroyed(&self, entry: &EntryId) -> bool {
        self.0.membership.erasures.condemned.get().takes(entry)
    }

    fn act(&self, staff: String) -> Result<Act, Refusal> {
        if staff.len() > MAX_STAFF_BYTES {
            return invalid(format!("the name of a member of staff may be {MAX_STAFF_BYTES} bytes at most"));
        }
        Ok(Act { by: self.0.local.me.device, staff, at: self.0.wall })
    }

    fn case(&self, id: ErasureId) -> Result<&Case, Refusal> {
        let unknown = || Refusal::Invalid(format!("erasure {id} has not reached this device: check the id"));
        self.0.membership.erasures.get(id).ok_or_else(unknown)
    }

    /// Whoever confirms an order must be able to see all that it would destroy or keep out, and no verdict that has
    /// reached them may contradict it.
    fn check_confirmable(&self, kin: &mut Kin, case: &Case, is_by_the_fleet: bool) -> Result<(), Refusal> {
        let (membership, order) = (self.0.membership, &case.dossier().order);
        let is_of_this_camp = membership
            .get(order.act.by)
            .is_some_and(|it| membership.site_of(it) == membership.site_of(self.0.local.me));
        match case.state() {
            _ if !self.is_at_a_shelter() => return Err(Refusal::NotAShelter),
            ErasureState::Undone => return invalid("that erasure has been undone: order a new one"),
            ErasureState::Final => return invalid("that erasure is final already"),
            _ if is_by_the_fleet => {}
            _ if is_of_this_camp => {
                return invalid("this camp ordered that erasure: confirm it in another camp, or with the fleet's key");
            }
            _ if membership.is_revoked(order.act.by) => {
                return invalid("the shelter that ordered that erasure has been revoked: undo it, or order a new one");
            }
            ErasureState::Ordered | ErasureState::Confirmed => {}
        }
        for (entry, traces) in order.entries.iter().filter(|(entry, _)| !self.is_destroyed(entry)) {
            if !traces.is_subset(&self.traces(entry)?) && entry.guest.is_none() {
                return invalid(format!(
                    "{entry} has other import keys here than the order gives: order a new erasure"
                ));
            }
        }
        self.check_reach(kin, &order.entries).or_else(|why| invalid(format!("{why}: undo it, and order a new one")))
    }

    /// Returns the erasure that the ruling is about, and the step to announce unless that has been taken already.
    pub fn rule(
        &self,
        secret: &SecretKey,
        nonce: u64,
        ruling: ErasureRuling,
    ) -> Result<(ErasureId, Option<(Step, Dossier)>), Refusal> {
        if !self.is_at_a_shelter() {
            return Err(Refusal::NotAShelter);
        }
        let (me, kin) = (self.0.local.me.device, &mut Kin::new(&self.0));
        let (step, dossier) = match ruling {
            ErasureRuling::Order(erase) => {
                if !(1..=MAX_ERASED_ENTRIES).contains(&erase.entries.len()) {
                    return invalid(format!("an erasure names from 1 to {MAX_ERASED_ENTRIES} entries"));
                }
                let entries = self.traced(kin, erase.entries)?;
                let is_the_same = |case: &Case| {
                    let order = &case.dossier().order;
                    case.state() != ErasureState::Undone
                        && order.act.by == me
                        && order.entries.keys().eq(entries.keys())
                };
                if let Some((id, _)) = self.0.membership.erasures.iter().find(|(_, case)| is_the_same(case)) {
                    return Ok((id, None));
                }
                self.check_reach(kin, &entries)
                    .or_else(|why| invalid(format!("{why}: nothing was erased, so look at the entries again")))?;
                (Step::Ordered, Dossier::of_order(secret, Order { act: self.act(erase.staff)?, nonce, entries }))
            }
            ErasureRuling::Undo(id, undo) => match self.case(id)?.state() {
                ErasureState::Final => return invalid("that erasure has been confirmed, and cannot be undone"),
                ErasureState::Undone => return Ok((id, None)),
                _ => (Step::Undone, self.case(id)?.dossier().undone(self.act(undo.staff)?)),
            },
            ErasureRuling::Confirm(id, confirm) => {
                let (case, fleets) = (self.case(id)?, confirm.fleet_signature.map(Signature));
                if case.state() == ErasureState::Final {
                    return Ok((id, None));
                }
                self.check_confirmable(kin, case, fleets.is_some())?;
                if fleets.is_none() && case.is_confirmed_by(me) {
                    return Ok((id, None));
                }
                let step = if fleets.is_some() { Step::Final } else { Step::Confirmed };
                (step, case.dossier().confirmed(secret, self.act(confirm.staff)?, fleets))
            }
        };
        match dossier.verify(self.0.membership, dossier.id(), step, me) {
            Ok(()) => Ok((dossier.id(), Some((step, dossier)))),
            Err(_) => invalid("that is not the signature of this fleet's key on that erasure"),
        }
    }

    pub fn describe(&self, id: ErasureId) -> Result<Erasure, Refusal> {
        self.describe_with(&mut Kin::new(&self.0), id)
    }

    fn describe_with(&self, kin: &mut Kin, id: ErasureId) -> Result<Erasure, Refusal> {
        let (membership, case) = (self.0.membership, self.case(id)?);
        let (dossier, state) = (case.dossier(), case.state());
        let act = |act: &Act| ErasureAct {
            device: membership.name(act.by),
            camp: membership.camp_of(act.by).map(|camp| membership.camp_name(camp)),
            staff: act.staff.clone(),
            at: act.at.0,
            revoked: membership.is_revoked(act.by),
        };
        let is_open = matches!(state, ErasureState::Ordered | ErasureState::Confirmed) && self.is_at_a_shelter();
        let named = |entry: &EntryId| match is_open && !self.is_destroyed(entry) {
            true => ErasedEntry { entry: entry.clone(), names: self.names(entry).into_iter().collect() },
            false => ErasedEntry { entry: entry.clone(), names: Vec::new() },
        };
        let has_stragglers = state != ErasureState::Undone && self.is_at_a_shelter();
        let stragglers = if has_stragglers { kin.stragglers_of(&dossier.order) } else { BTreeMap::new() };
        let listed = |(entry, of)| Straggler { names: self.names(&entry).into_iter().collect(), entry, of };
        Ok(Erasure {
            id,
            digest: dossier.digest(),
            state,
            entries: dossier.order.entries.keys().map(named).collect(),
            stragglers: stragglers.into_iter().map(listed).collect(),
            ordered: act(&dossier.order.act),
            confirmed: dossier.confirmation.as_ref().map(|confirmation| act(&confirmation.act)),
            by_fleet_key: dossier.confirmation.as_ref().is_some_and(|it| it.is_the_fleets),
            undone: case.undo().map(act),
            still_hidden: state == ErasureState::Undone && dossier.order.entries.keys().any(|entry| kin.hides(entry)),
            cannot_confirm: self.check_confirmable(kin, case, false).err().map(|refusal| refusal.to_string()),
        })
    }

    pub fn list(&self) -> floodline_api::Erasures {
        let kin = &mut Kin::new(&self.0);
        let all = self.0.membership.erasures.iter().filter_map(|(id, _)| self.describe_with(kin, id).ok());
        let mut erasures = Vec::from_iter(all);
        erasures.sort_by_key(|erasure| Reverse(erasure.ordered.at));
        floodline_api::Erasures { erasures }
    }

    /// The records here whose views an order may change, whether it stands or has been undone.
    pub fn records_tied_to(&self, order: &Order) -> BTreeSet<RecordId> {
        let records = Kin::new(&self.0).ever_tied_to(order).into_iter().map(|entry| entry.record);
        records.filter(|&id| self.record(id).is_some()).collect()
    }

    pub fn hides_record(&self, id: RecordId) -> bool {
        Kin::new(&self.0).hides(&id.into())
    }
}
