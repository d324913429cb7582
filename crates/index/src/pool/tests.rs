use floodline_record::{DeviceId, Draft, Kind, Target, Timestamp, UpdateId, Writer};
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use super::*;

fn id(device: u32, seq: u32) -> UpdateId {
    UpdateId { writer: Writer { device: DeviceId(device), incarnation: 7 }, seq }
}

fn update(id: UpdateId, target: Target, set: Value, seen: &Record) -> Arc<Update> {
    let draft = Draft { set: serde_json::from_value(set).unwrap(), ..Draft::default() };
    Arc::new(draft.into_update(id, Timestamp(id.seq.into()), target, seen).unwrap().0)
}

fn create(id: UpdateId, kind: Kind, name: &str) -> Arc<Update> {
    update(id, Target::Create { kind, about: None }, json!({ "name": name }), &Record::default())
}

#[test]
fn each_device_reads_exactly_the_updates_that_it_has_had_whatever_the_pool_has() {
    let (mut rng, pool) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), Arc::new(Pool::new(false, Vec::new())));
    let (roster, first) = (id(9, 1), create(id(9, 1), Kind::Roster, "Hall"));
    let mut devices = [(); 3].map(|()| (Pooled::new(pool.clone(), Default::default()), Record::default(), Vec::new()));
    assert_eq!(devices[0].0.get(roster), None);
    for seq in 1..400 {
        let (at, from) = (rng.gen_range(0..3), rng.gen_range(0..3));
        let offered: Vec<Arc<Update>> = match &devices[at] {
            (.., log) if log.is_empty() => vec![first.clone()],
            _ if rng.gen_bool(0.2) => devices[from].2.clone(),
            (_, record, _) => {
                let set = json!({ format!("guest/{}", rng.gen_range(0..9)): format!("Guest {seq}") });
                vec![update(id(at as u32 + 1, seq), Target::Edit(roster), set, record)]
            }
        };
        let (pooled, record, log) = &mut devices[at];
        let new = Vec::from_iter(offered.iter().filter(|it| !log.contains(*it)));
        pooled.merge(&new);
        new.iter().for_each(|update| record.apply(update));
        log.extend(new.into_iter().cloned());
        if rng.gen_bool(0.5) {
            assert_eq!(pooled.get(roster).as_ref(), Some(&*record));
        }
    }
}

#[test]
fn a_sighting_and_a_report_are_matched_whichever_comes_first() {
    let names = ["Mariam Haddad", "Bo Lindqvist", "Chen Wei"];
    let pool = Pool::new(false, names.map(String::from).to_vec());
    let (early, late, sighting) = (id(1, 1), id(1, 3), id(2, 1));
    pool.add(&[&create(early, Kind::Person, names[0]), &create(id(1, 2), Kind::Person, names[1])]);
    let ids = |found: Vec<(UpdateId, f32)>| Vec::from_iter(found.into_iter().map(|(id, _)| id));
    assert_eq!(ids(pool.namesakes.reports_of(sighting, &["Mariam Hadad".into()])), [early]);
    pool.add(&[&create(late, Kind::Person, names[0])]);
    assert_eq!(ids(pool.namesakes.sightings_of(late, |_| true)), [sighting]);
    assert_eq!(ids(pool.namesakes.sightings_of(late, |_| false)), []);
    assert_eq!(ids(pool.namesakes.sightings_of(id(1, 2), |_| true)), []);
}
