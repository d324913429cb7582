//! How much memory each link may take for the models that its deltas are coded with, and which models outlast their links.

use std::collections::VecDeque;

use floodline_fleet::Role;
use floodline_record::DeviceId;

use crate::link::Peer;
use crate::link::message::Bond;
use crate::log::{Deltas, KeptModels};
use crate::sync::{Exchange, Exchanges};

/// So many links at once may each have a model of so many bytes in each direction.
struct Tier {
    links: usize,
    bytes: usize,
}

/// A model of 2 MB holds about 60,000 updates, and one of 12 MB a whole pass at 2 Mbit/s.
const HANDHELD: Tier = Tier { links: 2, bytes: 2 << 20 };
const LARGE: Tier = Tier { links: 4, bytes: 12 << 20 };
/// For links that stay up, of which a headquarters has many. This much holds about 7,000 updates.
const SMALL: Tier = Tier { links: 128, bytes: 768 << 10 };

/// The most memory for the models of links that have ended. A vehicle has about five camps on its round.
const KEPT_ON_A_HANDHELD: usize = 6 << 20;
const KEPT_BYTES: usize = 96 << 20;

/// The models that links have left for the next link to the same peer, the latest first.
#[derive(Default)]
pub(crate) struct PastLinks(VecDeque<(DeviceId, KeptModels)>);

impl PastLinks {
    pub(super) fn open(&mut self, peer: Option<&Peer>, model_bytes: usize) -> Deltas {
        let index =
            self.0.iter().position(|(device, _)| model_bytes > 0 && peer.is_some_and(|it| it.device == *device));
        Deltas::new(model_bytes, index.and_then(|index| self.0.remove(index)).unwrap_or_default().1)
    }

    /// Keeps the models where bytes are scarce: after a contact that ended before its summaries did, on a paced link, and
    /// in a divided fleet, where the first pass that is too short can already make a whole district's news late.
    pub(super) fn close(&mut self, role: Role, peer: Option<DeviceId>, exchange: Exchange) {
        let is_scarce = !exchange.is_drained() || exchange.is_paced() || exchange.ration.was_ever_in_force();
        self.keep(role, peer, exchange.deltas.close(is_scarce));
    }

    fn keep(&mut self, role: Role, peer: Option<DeviceId>, kept: KeptModels) {
        let Some(peer) = peer.filter(|_| kept.bytes() > 0) else { return };
        self.0.retain(|(device, _)| *device != peer);
        self.0.push_front((peer, kept));
        let (budget, mut bytes) = (if role == Role::Handheld { KEPT_ON_A_HANDHELD } else { KEPT_BYTES }, 0);
        self.0.retain(|(_, kept)| {
            bytes += kept.bytes();
            bytes <= budget
        });
    }
}

impl Exchanges {
    /// The memory for each model of a new link. With none, its segments cross as they are stored, as they do inside a camp,
    /// where a phone's processor is scarcer than the radio.
    pub(super) fn model_bytes_for(&self, role: Role, bond: Bond, is_paced: bool) -> usize {
        let tiers: &[Tier] = match bond {
            Bond::Camp | Bond::Handover => &[],
            _ if role == Role::Handheld => &[HANDHELD],
            _ if is_paced => &[SMALL],
            _ => &[LARGE, SMALL],
        };
        let users = |tier: &Tier| self.values().filter(|it| it.deltas.model_bytes() == tier.bytes).count();
        tiers.iter().find(|tier| users(tier) < tier.links).map_or(0, |tier| tier.bytes)
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::Table;
    use floodline_fleet::Role::{Handheld, Shelter};
    use serde_json::json;

    use super::*;
    use crate::testbed::Testbed;
    use crate::{Millis, Workers};

    #[test]
    fn the_oldest_kept_models_make_way_at_the_budget() {
        let mut bed = Testbed::new(&[Shelter]);
        bed.create(0, json!({"name": "Ana Ruiz"}));
        bed.devices[0].seal_all();
        let (device, mut past_links) = (&bed.devices[0], PastLinks::default());
        let (offset, item) = device.log.items_from(0).next().unwrap();
        let stored = device.cx.disk.get(Table::Segments, &offset.to_be_bytes()).unwrap();
        for peer in 0..30 {
            let mut deltas = Deltas::new(HANDHELD.bytes, KeptModels::default());
            deltas.take_terms(&deltas.terms());
            (0..2).for_each(|_| {
                _ = deltas.send((&device.log.checks, &Workers::default()), item.span, stored.clone(), false)
            });
            past_links.keep(Handheld, Some(DeviceId(peer)), deltas.close(true));
            assert_eq!(past_links.0[0].0, DeviceId(peer));
            assert!(past_links.0.iter().map(|(_, kept)| kept.bytes()).sum::<usize>() <= KEPT_ON_A_HANDHELD);
        }
        assert!((2..30).contains(&past_links.0.len()));
    }

    #[test]
    fn a_handheld_has_models_for_only_two_links_and_its_others_still_bring_news() {
        let mut bed = Testbed::new(&[Handheld, Shelter, Shelter, Shelter, Shelter]);
        let records = [1, 2, 3, 4].map(|shelter| bed.create(shelter, json!({"name": "Ana Ruiz"})));
        bed.wait(Millis::seconds(40));
        (1..5).for_each(|shelter| bed.stay_linked(shelter, 0));
        bed.wait(Millis::seconds(5));
        let phone = &bed.devices[0];
        assert_eq!(phone.exchanges.values().map(|it| it.deltas.model_bytes()).sum::<usize>(), 2 * HANDHELD.bytes);
        assert!(records.iter().all(|&record| phone.log.heads().has(record)));
    }
}
