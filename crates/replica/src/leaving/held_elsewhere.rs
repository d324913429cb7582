//! What a device holds that is not known to be safe on other devices.
//!
//! Unlike eviction, a shelter may count on other shelters here. So that two which leave cannot each count on the other, a
//! shelter or a vehicle must first have been declared lost, which voids its receipts.

use floodline_fleet::Role;

use super::{Item, Items, Leaving, contents_of, word_from_peers};
use crate::audit::Contents;
use crate::custody::holdings::{BodyRange, Lane};
use crate::custody::{Holders, Standing};
use crate::gossip::state::Topic;
use crate::inventory::{CopyKind, Inventory, Label, Listed};
use crate::version::Span;

impl Leaving<'_> {
    pub(super) fn not_held_elsewhere(&self) -> Items {
        let unsafe_copies = self.inventory.list().into_iter().filter(|copy| !self.is_safe(copy));
        let copies = unsafe_copies.flat_map(|copy| match self.inventory.get(&copy.location).and_then(contents_of) {
            Some(Contents { summaries, bodies, .. }) if summaries.is_empty() => {
                bodies.into_iter().map(|(id, _)| Item::Text(id)).collect()
            }
            Some(Contents { summaries, .. }) => summaries.iter().map(|it| Item::Write(it.record())).collect(),
            None => vec![Item::Undecodable],
        });
        let is_cache_spare = self.is_cache_spare();
        let cached = self.cache.with_leases().filter(|_| !is_cache_spare).map(Item::Shown);
        let rulings =
            word_from_peers::unconfirmed_rulings(self.inventory, self.me.device).into_iter().map(|topic| match topic {
                Topic::Erasure(id, _) => Item::Erasure(id),
                Topic::Ruling(ruling) if let Some((device, _)) = ruling.against() => Item::RulingOn(device),
                _ => Item::Ruling,
            });
        rulings.chain(copies).chain(cached).collect()
    }

    /// Whether three other shelters or vehicles, one of them a shelter, have given receipts for it.
    /// They may have cut their bundles differently, so it goes by stretches that the same devices hold.
    fn is_held_by_three_others(&self, mut rest: BodyRange) -> bool {
        let Inventory { gossip, membership, .. } = self.inventory;
        // A handheld may leave without being declared lost.
        let counts =
            |device| device != self.me.device && membership.get(device).is_some_and(|it| it.role != Role::Handheld);
        let others = || gossip.holdings().iter().filter(|&(&device, _)| counts(device));
        loop {
            let mut alike = rest;
            alike.span.last = others().map(|(_, held)| held.alike_until(rest)).fold(rest.span.last, u32::min);
            let holders = others().filter(|(_, held)| held.covers(alike)).map(|(&device, _)| device);
            if !Holders::new(membership, holders).is_custodied() {
                return false;
            } else if alike == rest {
                return true;
            }
            rest.span.first = alike.span.last + 1;
        }
    }

    fn is_whole_on_three_others(&self, span: Span) -> bool {
        BodyRange::both(span).into_iter().all(|it| self.is_held_by_three_others(it))
    }

    fn is_safe(&self, Listed { location, label, .. }: &Listed) -> bool {
        match *label {
            Label::Summaries(span) => self.is_whole_on_three_others(span),
            // These were made from copies that others answer for.
            Label::Core(_) | Label::Text(_) | Label::Bundle(BodyRange { lane: Lane::Remains, .. }) => true,
            Label::Bundle(body_range) => self.is_held_by_three_others(body_range),
            // Another device's write is dropped as soon as it is known to be safe.
            Label::Write { id, .. } => {
                let is_settled = self.outbox.get(id).is_some_and(|own| own.standing() == Standing::Settled);
                (location.kind == CopyKind::OwnWrite && is_settled) || self.stranded.stand_in_for(id).is_some()
            }
        }
    }

    /// A cache is made from its witnesses' logs, and each of those devices answers for its log before it leaves. If they
    /// are all lost, or a later hub has lacked what the cache has, it takes receipts.
    fn is_cache_spare(&self) -> bool {
        let (Inventory { disk, log, membership, .. }, cut) = (self.inventory, &self.cache.cut);
        let has_a_witness = cut.witnesses.iter().any(|&it| it != self.me.device && !membership.is_lost(it));
        // What this device's own log has is in the inventory.
        let mut beyond_log = cut.vector.iter().filter(|&(stream, n)| n > log.vector().get(stream));
        (has_a_witness && !word_from_peers::awaits_refresh(disk))
            || beyond_log.all(|(stream, last)| {
                self.is_whole_on_three_others(Span { stream, first: log.vector().get(stream) + 1, last })
            })
    }
}
