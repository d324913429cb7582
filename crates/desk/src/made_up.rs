//! Random entries for tests, with few enough values that they often tie, contradict each other or run in circles.

use floodline_api::{DeviceId, RecordId, Stamp, UpdateId};
use rand::Rng;
use rand::seq::SliceRandom;
use serde_json::json;

use crate::age::Age;
use crate::entry::tests::sighting;
use crate::entry::{EVERY_STATUS, Entry, EntryId, Link, Source};
use crate::imported::{Imported, Version};
use crate::news::{Clock, Timing};
use crate::seen::Seen;

pub const NOW: i64 = 1_800_000_000;

pub fn update(device: u32, seq: usize) -> UpdateId {
    let mut id = RecordId { seq: seq as u32, ..RecordId::default() };
    id.writer.device = DeviceId(device);
    id
}

/// A sighting that says "alive", and that the update with its id wrote at this time.
pub fn plain(id: UpdateId, at: i64) -> Entry {
    let mut view = sighting(json!({ "status": [{ "value": "alive", "by": id, "at": at }] }));
    view.id = id;
    Entry::new(id.into(), &view, NOW).expect("it is a sighting")
}

fn time(dice: &mut impl Rng) -> i64 {
    NOW + [-200_000, -90_000, -5000, -4999, -700, -1, 0, 5000].choose(dice).unwrap()
}

fn span(dice: &mut impl Rng) -> Seen {
    let from = time(dice);
    *[Seen::moment(from), Seen::between(from, from + 4300), Seen::between(i64::MIN, from)].choose(dice).unwrap()
}

fn timing(dice: &mut impl Rng, label: String, ids: &[EntryId]) -> Timing {
    let writer = Clock::Writer(update(dice.gen_range(1..4), dice.gen_range(1..9)));
    let clock = *[writer, writer, writer, writer, Clock::Foreign, Clock::Unknown].choose(dice).unwrap();
    let labels = ids.iter().map(EntryId::to_string).chain([EVERY_STATUS.into()]);
    let share = *[0.0, 0.15, 0.4].choose(dice).unwrap();
    Timing {
        follows: labels.filter(|_| dice.gen_bool(share)).collect(),
        doubt_s: if dice.gen_bool(0.1) { 3000 } else { 0 },
        seen: dice.gen_bool(0.35).then(|| span(dice)),
        is_seen_by_a_clock: dice.gen_bool(0.1),
        backdated: dice.gen_bool(0.1).then(|| span(dice)),
        is_from_a_file: dice.gen_bool(0.15),
        ..Timing::new(label, time(dice), clock)
    }
}

fn imported(dice: &mut impl Rng, ids: &[EntryId]) -> Imported {
    Imported {
        key: format!("key{}", dice.gen_range(0..2)),
        version: Version { date: Some(time(dice)), revised: None, edition: None },
        may_withdraw_twins: true,
        is_pfif: dice.r#gen(),
        is_corrected: dice.gen_bool(0.3),
        is_edited: dice.r#gen(),
        came_later: false,
        person_key: dice.r#gen::<bool>().then(|| "key0".into()),
        copy_of: ids.choose(dice).filter(|_| dice.gen_bool(0.2)).cloned(),
        is_merged: false,
        is_retracted: false,
    }
}

fn link(dice: &mut impl Rng) -> Link {
    let (says_same, says_different) =
        *[(false, false), (true, false), (false, true), (true, true)].choose(dice).unwrap();
    let seen = Vec::from_iter((says_same || says_different).then(|| update(1, 1)));
    Link { is_answer: dice.r#gen(), is_copy: false, says_same, says_different, is_untrusted: dice.gen_bool(0.2), seen }
}

/// Up to `most` entries, and at least one.
pub fn entries(dice: &mut impl Rng, most: usize) -> Vec<Entry> {
    let id = |seq| match dice.gen_bool(0.25) {
        true => EntryId::of_field(update(9, seq), "guest/a"),
        false => update(9, seq).into(),
    };
    let mut ids = Vec::from_iter((1..=most).map(id));
    ids.truncate(dice.gen_range(1..=most));
    Vec::from_iter(ids.iter().map(|id| entry(dice, id, &ids)))
}

fn entry(dice: &mut impl Rng, id: &EntryId, ids: &[EntryId]) -> Entry {
    let mut entry = plain(id.record, time(dice));
    let status = ["alive", "alive", "dead", "dead", "missing", "unknown", "sheltered"].choose(dice).unwrap();
    (entry.id, entry.label, entry.statuses) = (id.clone(), id.to_string(), vec![status.to_string()]);
    entry.timings = vec![timing(dice, id.to_string(), ids)];
    entry.timings.extend(dice.gen_bool(0.15).then(|| timing(dice, format!("{id} again"), ids)));
    entry.ages = *[Age::Unknown, Age::Years(8, 8), Age::Years(30, 30), Age::Years(70, 75)].choose(dice).unwrap();
    entry.sex = ["", "f", "m"].choose(dice).unwrap().to_string();
    (entry.has_trusted_traits, entry.is_from_a_visitor) = (dice.gen_bool(0.85), dice.gen_bool(0.15));
    (entry.is_erased, entry.expired) = (dice.gen_bool(0.1), dice.gen_bool(0.1));
    for other in ids.iter().chain([&EntryId::imported_as("key0")]).filter(|other| *other != id) {
        entry.links.extend(dice.gen_bool(0.15).then(|| (other.clone(), link(dice))));
    }
    if id.guest.is_some() {
        let copies = ids.iter().filter(|other| other.guest.is_some() && *other != id);
        entry.twin.copies = copies.filter(|_| dice.gen_bool(0.7)).cloned().collect();
        (entry.twin.is_redundant, entry.twin.is_outdated) = (dice.gen_bool(0.3), dice.gen_bool(0.1));
        entry.left = dice.gen_bool(0.4).then(|| Stamp { at: time(dice), by: update(1, dice.gen_range(1..9)) });
        (entry.source, entry.last_listed) = (Source::Guest, dice.gen_bool(0.3).then(|| time(dice)));
    } else {
        entry.source = if dice.gen_bool(0.3) { Source::Report } else { Source::Sighting };
        entry.is_as_filed = *status == "missing" && dice.gen_bool(0.8);
        entry.about = ids.choose(dice).filter(|_| dice.r#gen()).map(|id| id.record);
        entry.imported = dice.gen_bool(0.3).then(|| imported(dice, ids));
    }
    entry
}
