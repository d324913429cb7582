//! An edit takes the place of only the values and amounts that its version includes.

use floodline_api::{Refusal, Request};
use floodline_fleet::Role::{Handheld, Shelter};
use floodline_record::RecordId;
use serde_json::{Value, json};

use super::counts::Counts;
use crate::testbed::{Testbed, released};

const DESK: usize = 0;
const PHONE: usize = 1;

fn values(bed: &mut Testbed, id: RecordId, field: &str) -> Value {
    bed.read(DESK, id).unwrap().fields[field].iter().map(|it| it.value.clone()).collect()
}

fn add(bed: &mut Testbed, device: usize, id: RecordId, amount: i64) {
    bed.edit(device, id, json!({"add": {"quantity": amount}}));
}

/// A careful stocktake from what the device shows now.
fn stocktake(bed: &mut Testbed, device: usize, id: RecordId, count: i64) -> Value {
    let view = bed.read(device, id).unwrap();
    let seen: Vec<_> = view.fields["quantity"].iter().filter_map(|it| it.by).collect();
    json!({"set": {"quantity": count}, "seen": seen, "version": view.version})
}

fn refusal(bed: &mut Testbed, device: usize, id: RecordId, edit: Value) -> Refusal {
    bed.try_to_ask(device, Request::Edit(id, serde_json::from_value(edit).unwrap())).unwrap_err()
}

/// The phone is its own hub, so its index must lose the record too.
fn lose_copy(bed: &mut Testbed, id: RecordId) {
    let phone = &mut bed.devices[PHONE];
    while !phone.log.trim_records(&mut phone.cx, 0, |_| false) {}
    phone.cache.return_all_leases(&mut phone.cx, &mut phone.links);
    bed.restart(PHONE, false);
    assert_eq!(bed.read(PHONE, id), None);
}

/// The phone has shown 70 of 100, beside that many other counts, and has no copy. Also returns its stocktake of 65.
fn shown_and_let_go(others: usize) -> (Testbed, RecordId, Value) {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    let rice = bed.create(DESK, json!({"quantity": 100}));
    (0..others).for_each(|size| drop(bed.edit(DESK, rice, json!({"add": {format!("large packs of size {size}"): 5}}))));
    add(&mut bed, DESK, rice, -30);
    bed.meet(PHONE, DESK);
    let edit = stocktake(&mut bed, PHONE, rice, 65);
    lose_copy(&mut bed, rice);
    (bed, rice, edit)
}

#[test]
fn a_stocktake_leaves_a_later_amount_that_cancels_the_earlier_ones() {
    let mut bed = Testbed::new(&[Shelter]);
    let rice = bed.create(DESK, json!({"quantity": 0}));
    add(&mut bed, DESK, rice, 50);
    let edit = stocktake(&mut bed, DESK, rice, 48);
    add(&mut bed, DESK, rice, -50);
    assert_eq!(bed.read(DESK, rice).unwrap().fields["quantity"][0].counted, Some(0));
    bed.edit(DESK, rice, edit);
    assert_eq!(values(&mut bed, rice, "quantity"), json!([0, 48]));
}

#[test]
fn a_stocktake_is_refused_if_no_value_could_show_a_later_amount() {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    let rice = bed.create(DESK, json!({"quantity": "plenty"}));
    let edit = stocktake(&mut bed, DESK, rice, 20);
    add(&mut bed, PHONE, rice, -3);
    bed.meet(PHONE, DESK);
    assert!(refusal(&mut bed, DESK, rice, edit).to_string().contains("read it again"));
}

#[test]
fn a_version_with_no_seen_replaces_only_what_it_includes() {
    let mut bed = Testbed::new(&[Shelter]);
    let ana = bed.create(DESK, json!({"status": "missing"}));
    bed.edit(DESK, ana, json!({"set": {"place": "Mill"}}));
    let version = bed.read(DESK, ana).unwrap().version;
    bed.edit(DESK, ana, json!({"set": {"status": "reunited"}}));
    bed.edit(DESK, ana, json!({"set": {"status": "still missing", "place": "Hall"}, "version": version}));
    assert_eq!(values(&mut bed, ana, "status"), json!(["reunited", "still missing"]));
    assert_eq!(values(&mut bed, ana, "place"), json!(["Hall"]));
}

#[test]
fn a_stocktake_with_no_copy_leaves_the_phones_own_later_amount() {
    let (mut bed, rice, edit) = shown_and_let_go(3);
    add(&mut bed, PHONE, rice, 30);
    bed.edit(PHONE, rice, edit);
    bed.meet(PHONE, DESK);
    assert_eq!(values(&mut bed, rice, "quantity"), json!([100, 65]));
}

#[test]
fn a_stocktake_with_no_copy_replaces_one_of_many_counts() {
    let (mut bed, rice, edit) = shown_and_let_go(30);
    bed.edit(PHONE, rice, edit);
    bed.meet(PHONE, DESK);
    assert_eq!(values(&mut bed, rice, "quantity"), json!([65]));
}

#[test]
fn a_stocktake_is_refused_while_the_amounts_that_were_shown_are_forgotten() {
    let (mut bed, rice, edit) = shown_and_let_go(0);
    Counts::forget(&mut *bed.devices[PHONE].cx.disk);
    assert!(refusal(&mut bed, PHONE, rice, edit.clone()).to_string().contains("has forgotten which amounts"));
    bed.gather();
    bed.wait(crate::Millis::seconds(30));
    bed.edit(PHONE, rice, edit);
    bed.wait(crate::Millis::seconds(5));
    assert_eq!(values(&mut bed, rice, "quantity"), json!([65]));
}

#[test]
fn a_stocktake_is_refused_once_the_phones_own_amounts_have_gone_with_its_copy() {
    let mut bed = Testbed::new(&[Shelter, Handheld, Handheld]);
    let rice = bed.create(PHONE, json!({"quantity": 100}));
    add(&mut bed, PHONE, rice, -10);
    bed.gather();
    bed.wait(crate::Millis::minutes(2));
    bed.ask(PHONE, Request::Release(rice));
    bed.scatter();
    bed.wait(crate::Millis::seconds(30));
    // It could make its own record again from its log.
    let phone = &mut bed.devices[PHONE];
    phone.seal_all();
    let segments: Vec<_> = phone.log.items_from(0).map(|(offset, _)| offset).collect();
    phone.log.drop_segments(&mut phone.cx, &released(&segments));
    lose_copy(&mut bed, rice);
    let edit = json!({"set": {"quantity": 80}, "seen": [rice]});
    assert!(refusal(&mut bed, PHONE, rice, edit).to_string().contains("has forgotten which amounts"));
}

#[test]
fn a_stocktake_is_refused_while_only_a_lost_disk_knows_which_amounts_were_shown() {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    let rice = bed.create(DESK, json!({"quantity": 100}));
    add(&mut bed, DESK, rice, -10);
    let ask_in_camp = |bed: &mut Testbed, request, session| {
        bed.gather();
        bed.wait(crate::Millis::minutes(1));
        let response = bed.ask_in_session(PHONE, request, Option::as_ref(&session));
        bed.wait(crate::Millis::seconds(5));
        bed.scatter();
        bed.wait(crate::Millis::seconds(30));
        response.result.map(|_| response.session).unwrap()
    };
    let session = ask_in_camp(&mut bed, Request::Read(rice), None);
    bed.wipe(PHONE);
    ask_in_camp(&mut bed, Request::Links(Vec::new()), Some(session));
    lose_copy(&mut bed, rice);
    let refusal = refusal(&mut bed, PHONE, rice, json!({"set": {"quantity": 85}}));
    assert!(refusal.to_string().contains("has forgotten which amounts"));
}

fn check_flag_after_amounts_that_cancel(is_recounted_first: bool) {
    let mut bed = Testbed::new(&[Shelter, Handheld]);
    let rice = bed.create(DESK, json!({"quantity": 100}));
    if is_recounted_first {
        bed.edit(DESK, rice, json!({"set": {"quantity": 90}}));
    }
    add(&mut bed, PHONE, rice, -50);
    bed.meet(PHONE, DESK);
    bed.ask(DESK, Request::Revoke(bed.devices[PHONE].me.device));
    add(&mut bed, DESK, rice, 50);
    assert!(bed.read(DESK, rice).unwrap().revoked, "a delivery has lifted the flag");
    bed.edit(DESK, rice, json!({"set": {"quantity": 150}}));
    assert!(!bed.read(DESK, rice).unwrap().revoked);
}

#[test]
fn a_revoked_devices_amount_is_flagged_though_another_cancels_it() {
    check_flag_after_amounts_that_cancel(false);
}

#[test]
fn a_revoked_devices_amount_is_flagged_though_another_cancels_it_after_a_stocktake() {
    check_flag_after_amounts_that_cancel(true);
}

#[test]
fn a_stocktake_clears_only_those_of_a_revoked_devices_amounts_that_it_had() {
    for hands_out_again in [false, true] {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let rice = bed.create(DESK, json!({"quantity": 100}));
        add(&mut bed, PHONE, rice, -10);
        bed.meet(PHONE, DESK);
        bed.edit(DESK, rice, json!({"set": {"quantity": 85}}));
        if hands_out_again {
            add(&mut bed, PHONE, rice, -50);
            bed.meet(PHONE, DESK);
            add(&mut bed, DESK, rice, 50);
        }
        bed.ask(DESK, Request::Revoke(bed.devices[PHONE].me.device));
        let view = bed.read(DESK, rice).unwrap();
        assert_eq!((view.revoked, view.fields.len()), (hands_out_again, 1));
    }
}
