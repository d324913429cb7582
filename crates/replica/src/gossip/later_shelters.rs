//! Telling the fleet of shelters that were enrolled after its founders.
//!
//! With shelters at fewer than three sites, a write is lasting at all that there are. So a device must hear of a later
//! shelter from whoever knows of it, and before any ruling that could leave too few of the others.

use std::collections::BTreeSet;

use floodline_fleet::{Certificate, Role};

use crate::custody::COPIES;
use crate::membership::Membership;

/// So many leave three after any two losses.
const ENOUGH_SITES: usize = 2 * COPIES - 1;

/// The certificates that a device announces. They are its own, unless it is a founder, and those of the later shelters in
/// its fleet file, as far as the fleet needs their sites.
pub(super) fn to_announce(membership: &Membership, own: &Certificate) -> Vec<Certificate> {
    let is_founder = |it: &&Certificate| membership.is_founder(it.claims.device);
    let counts = |it: &&Certificate| it.claims.role == Role::Shelter && !membership.is_lost(it.claims.device);
    let (founders, later): (Vec<_>, Vec<_>) = membership.fleet.members.values().filter(counts).partition(is_founder);
    let mut sites: BTreeSet<_> = founders.iter().map(|it| membership.site_of(&it.claims)).collect();
    let needed =
        later.into_iter().filter(|it| sites.len() < ENOUGH_SITES && sites.insert(membership.site_of(&it.claims)));
    needed.chain(Some(own).filter(|own| !is_founder(own))).cloned().collect()
}

#[cfg(test)]
mod tests {
    use floodline_api::Request;
    use floodline_fleet::{Applicant, Authority};
    use floodline_record::{DeviceId, Timestamp};

    use super::*;
    use crate::custody::Holders;
    use crate::testbed::Testbed;

    #[test]
    fn two_shelters_are_not_enough_after_losses_if_a_phone_knows_of_a_later_one() {
        for founders in [3, 6] {
            let applicant =
                |role, n: u8| Applicant { name: n.to_string(), role, camp: Some(n.to_string()), seed: [n; 32] };
            let mut authority = Authority::found("valley", Timestamp(0), [255; 32]);
            let desk = authority.enrol((1..=founders).map(|n| applicant(Role::Shelter, n))).remove(0);
            let phone = authority.enrol([applicant(Role::Handheld, 10), applicant(Role::Shelter, 11)]).remove(0);
            let mut bed = Testbed::of(vec![desk, phone]);
            (3..=founders).for_each(|lost| _ = bed.ask(0, Request::DeclareLost(DeviceId(lost.into()))));
            bed.meet(1, 0);
            assert!(!Holders::new(&bed.devices[0].membership, [1, 2].map(DeviceId)).is_spread());
        }
    }
}
