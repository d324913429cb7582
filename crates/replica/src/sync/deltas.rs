//! How much memory each link may take for the models that its deltas are coded with.

use floodline_fleet::Role;

use crate::link::message::Bond;
use crate::sync::Exchanges;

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
        let users = |tier: &Tier| self.values().filter(|it| it.delta_receiver.model_bytes() == tier.bytes).count();
        tiers.iter().find(|tier| users(tier) < tier.links).map_or(0, |tier| tier.bytes)
    }
}
