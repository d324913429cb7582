//! A lost sum counts once on every device.

use floodline_api::Edit;
use floodline_fleet::Role::{Handheld, Shelter};
use serde_json::json;

use crate::link::message::Answer;
use crate::testbed::Testbed;

#[test]
fn a_count_is_exact_whether_a_part_of_a_sum_comes_before_it_or_after() {
    let (mut bed, [drowned, south, east, phone]) = (Testbed::new(&[Shelter, Shelter, Shelter, Handheld]), [0, 1, 2, 3]);
    let rice = bed.create(phone, json!({"quantity": 100}));
    [drowned, south, east].into_iter().for_each(|shelter| bed.meet(phone, shelter));
    bed.edit(drowned, rice, json!({"add": {"quantity": -30}}));
    [east, phone].into_iter().for_each(|device| bed.meet(drowned, device));
    assert_eq!(bed.read(phone, rice).unwrap().fields["quantity"][0].value, 70);
    bed.edit(drowned, rice, json!({"add": {"quantity": -7}}));

    let [last, surviving] = [drowned, south].map(|it| bed.devices[it].local().own_copy(rice).unwrap());
    let set = last.lost_sum(rice, &surviving, None).unwrap().markers(&surviving, |_| false).unwrap();
    bed.devices[south].edit(rice, Edit { set, ..Edit::default() }, &Answer::Nothing).unwrap();
    for source in [south, drowned] {
        [east, phone].into_iter().for_each(|device| bed.meet(source, device));
        for device in [south, east, phone, east] {
            let counts = bed.read(device, rice).unwrap().fields["quantity"].clone();
            assert_eq!(Vec::from_iter(counts.iter().map(|it| &it.value)), [63], "on device {device}");
            bed.restart(device, false);
        }
        bed.wait(crate::Millis::minutes(1));
    }
}
