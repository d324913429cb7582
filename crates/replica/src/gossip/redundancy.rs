//! Which receipts are not worth passing on at once.
//!
//! Among shelters that are linked all day, each soon has every light bundle, and signs a new receipt for it. Passing each of
//! those to all the others would cost the square of their number. But the first few prove all that can be proved. The rest
//! wait until a link opens, or until some holder is lost and they may count after all.

use floodline_record::DeviceId;

use crate::custody::holdings::{Holdings, Lane};
use crate::custody::{Holders, Standing};
use crate::gossip::state::GossipState;
use crate::membership::Membership;

/// Whether a volume of the `author`'s takes nothing back, and adds only what other receipts show to be settled. Those count
/// only if they go to the same audience.
pub(super) fn proves_nothing_new(
    gossip: &GossipState,
    membership: &Membership,
    author: DeviceId,
    before: &Holdings,
    after: &Holdings,
) -> bool {
    let audience = gossip.audience_of_receipts(author);
    let is_settled = |body_range| {
        let others =
            gossip.holders(body_range).filter(|&it| it != author && gossip.audience_of_receipts(it) == audience);
        Holders::sufficient(membership, others).standing() == Standing::Settled
    };
    before.beyond(after).next().is_none() && after.beyond(before).all(|it| it.lane == Lane::Remains || is_settled(it))
}

#[cfg(test)]
mod tests {
    use floodline_api::Request;
    use floodline_fleet::{Applicant, Authority, Role};
    use floodline_record::Timestamp;
    use serde_json::json;

    use crate::Millis;
    use crate::testbed::{Testbed, noise};

    /// So many shelters are linked to one more, and one of them has logged a sighting. Returns the bytes that this moved.
    fn linked(shelters: u8) -> (Testbed, u64) {
        let applicants = (0..=shelters).map(|n| Applicant {
            name: n.to_string(),
            role: Role::Shelter,
            camp: Some(n.to_string()),
            seed: [n; 32],
        });
        let mut bed = Testbed::of(Authority::found("valley", Timestamp(0), [255; 32]).enrol(applicants));
        (1..=shelters).for_each(|shelter| bed.stay_linked(shelter.into(), 0));
        bed.wait(Millis::seconds(20));
        let moved = |bed: &Testbed| bed.devices[0].links.values().map(|it| it.sent + it.received).sum::<u64>();
        let before = moved(&bed);
        bed.create(1, json!({"name": "Ana Ruiz", "text": noise(1, 300)}));
        bed.wait(Millis::seconds(40));
        let bytes = moved(&bed) - before;
        (bed, bytes)
    }

    #[test]
    fn the_bytes_that_a_sighting_moves_grow_in_proportion_to_the_linked_shelters() {
        let [few, many] = [10, 40].map(|shelters| linked(shelters).1);
        assert!(many < 5 * few, "{few} bytes among 10 shelters, and {many} among 40");
    }

    #[test]
    fn withheld_receipts_are_passed_on_once_a_holder_is_lost() {
        let (mut bed, _) = linked(10);
        let heard = |bed: &Testbed| bed.devices[1].gossip.holdings().len();
        assert!(heard(&bed) < 11);
        let lost = bed.devices[2].me.device;
        bed.ask(0, Request::DeclareLost(lost));
        bed.wait(Millis::seconds(10));
        assert_eq!(heard(&bed), 11);
    }
}
