//! Whole replicas learning their districts, and each other's.

use floodline_fleet::Role::{Handheld, Shelter, Truck};
use floodline_fleet::{Authority, DistrictMap, MappedCamp};
use floodline_record::Timestamp;

use super::*;
use crate::Millis;
use crate::gossip::state::Notice;
use crate::link::LOCAL;
use crate::link::fault::Fault;
use crate::testbed::Testbed;

fn districts(bed: &Testbed) -> Vec<Option<u8>> {
    bed.devices.iter().map(|device| device.districts.own().map(|it| it.0)).collect()
}

#[test]
fn peers_know_each_others_districts_and_publishers() {
    let mut bed = Testbed::divided(&[(Shelter, Some(0)), (Shelter, Some(1)), (Shelter, Some(1)), (Truck, None)]);
    assert_eq!(districts(&bed), [Some(0), Some(1), Some(1), None]);
    let ranks: Vec<_> = bed.devices.iter().map(|device| device.districts.own_rank()).collect();
    assert_eq!(ranks, [Some(0), Some(0), Some(1), None]);

    let contact = bed.connect(3, 1);
    bed.run(contact, Millis::seconds(1), |_| false);
    let seen = contact.0.map(|(device, link)| bed.devices[device].links.peer(link).unwrap().district);
    assert_eq!(seen, [Some(DistrictId(1)), None]);
}

#[test]
fn a_phone_follows_its_hub_and_remembers_that_after_a_restart() {
    let mut bed = Testbed::divided(&[(Shelter, Some(0)), (Handheld, Some(1))]);
    bed.gather();
    bed.wait(Millis::minutes(1));
    assert_eq!(districts(&bed), [Some(0); 2]);
    let members: Vec<_> = bed.devices[0].links.values().map(|link| link.peer.as_ref().unwrap().district).collect();
    assert_eq!(members, [Some(DistrictId(0))]);
    bed.scatter();
    bed.restart(1, false);
    assert_eq!(districts(&bed), [Some(0); 2]);
}

#[test]
fn a_map_from_the_fleets_key_floods_and_divides_a_running_fleet() {
    let mut bed = Testbed::new(&[Shelter, Truck]);
    let mut map = DistrictMap::default();
    let district = ["coast", "hills"].map(|name| map.find_or_add(name).unwrap())[1];
    map.camps.insert(CampId(0), MappedCamp { name: "north".into(), district, position: None });
    let signed_by =
        |key| Arc::new(Notice::of_map(&Authority::found("valley", Timestamp(0), key).issue_map(map.clone())));

    assert_eq!(bed.devices[0].take_notice(LOCAL, signed_by([7; 32])), Err(Fault::Forged));
    assert!(!bed.devices[0].districts.is_divided());
    bed.devices[0].take_notice(LOCAL, signed_by([255; 32])).unwrap();
    bed.meet(1, 0);
    bed.restart(1, false);
    assert_eq!(districts(&bed), [Some(1); 2]);
}
