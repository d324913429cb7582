//! The merge, held against a plain model that keeps every write's whole history.

use std::collections::{BTreeMap, BTreeSet};

use floodline_record::{
    Action, DeviceId, Draft, Field, Json, Kind, Record, Slot, Target, Timestamp, Update, UpdateId, Writer,
};
use proptest::prelude::*;
use serde_json::{Value, json};

const FIELDS: [&str; 3] = ["a", "b", "c"];

#[derive(Clone, Debug)]
enum Change {
    Set(Value),
    Unset,
    Add(i64),
}

/// Writes are named by their place in the history.
struct Write {
    update: Update,
    changes: BTreeMap<&'static str, Change>,
    /// The writes that its device had.
    past: BTreeSet<usize>,
    /// The writes whose values its client had been shown.
    seen: BTreeSet<usize>,
    /// The write that it is a stand-in for, or else itself.
    original: usize,
}

impl Write {
    fn rewrites(&self, field: &str) -> bool {
        matches!(self.changes.get(field), Some(Change::Set(_) | Change::Unset))
    }
}

fn id(number: usize) -> UpdateId {
    UpdateId { writer: Writer { device: DeviceId(number as u32), incarnation: 0 }, seq: 1 }
}

fn merged(history: &[Write], order: impl IntoIterator<Item = usize>) -> Record {
    let mut record = Record::default();
    order.into_iter().for_each(|number| record.apply(&history[number].update));
    record
}

/// The writes that `picks` has bits for, with all their pasts.
fn closure(history: &[Write], picks: u8) -> BTreeSet<usize> {
    let picked = (0..history.len()).filter(|number| picks >> number & 1 == 1);
    picked.flat_map(|number| history[number].past.iter().copied().chain([number])).collect()
}

fn causal_orders(history: &[Write], so_far: Vec<usize>) -> Vec<Vec<usize>> {
    if so_far.len() == history.len() {
        return vec![so_far];
    }
    let is_ready = |next: &usize| !so_far.contains(next) && history[*next].past.iter().all(|it| so_far.contains(it));
    (0..history.len())
        .filter(is_ready)
        .flat_map(|next| causal_orders(history, [&so_far[..], &[next]].concat()))
        .collect()
}

/// The sum of the amounts for a field that a write had not had.
fn amounts_beyond(history: &[Write], field: &str, past: &BTreeSet<usize>) -> i64 {
    let amount = |(number, write): (usize, &Write)| match write.changes.get(field) {
        Some(Change::Add(amount)) if !past.contains(&number) => *amount,
        _ => 0,
    };
    history.iter().enumerate().map(amount).sum()
}

fn check_field(history: &[Write], name: &str, field: &Field) {
    assert_eq!(field.added, amounts_beyond(history, name, &BTreeSet::new()));
    let has_count = field.values.iter().any(|value| field.count(value).is_some());
    for (number, write) in history.iter().enumerate().filter(|(_, write)| write.rewrites(name)) {
        let is_replaced = history.iter().any(|later| later.rewrites(name) && later.seen.contains(&number));
        let standing = field.values.iter().find(|value| value.by == id(number));
        let Change::Set(set) = &write.changes[name] else {
            // A removal that stands alone cannot be named, so it may also go unnamed.
            let is_restarted = history.iter().any(|later| {
                let first = merged(history, later.past.iter().copied()).fields.remove(name).unwrap_or_default().values;
                matches!(later.changes.get(name), Some(Change::Add(_)))
                    && first.first().is_some_and(|it| it.by == id(number))
            });
            let slot = if is_restarted { Slot::Restarted } else { Slot::Removed };
            assert!(standing.is_none_or(|value| !is_replaced && value.slot == slot));
            continue;
        };
        assert_eq!(standing.is_none(), is_replaced, "write {number} in field {name}");
        let (Some(value), since) = (standing, amounts_beyond(history, name, &write.past)) else { continue };
        assert_eq!(field.count(value), set.as_i64().map(|start| start + since));
        assert!(since == 0 || has_count || field.uncounted().contains(&since), "an amount in {name} shows nowhere");
    }
}

fn any_changes() -> impl Strategy<Value = BTreeMap<&'static str, Change>> {
    let change = prop_oneof![
        (0..100).prop_map(|count| Change::Set(json!(count))),
        "[a-z]{3}".prop_map(|text| Change::Set(json!(text))),
        Just(Change::Unset),
        (-9..9_i64).prop_map(Change::Add),
    ];
    prop::collection::btree_map(prop::sample::select(&FIELDS[..]), change, 1..=3)
}

/// Adds a write by a device that has the writes in `had`, for a client that had read those also in `shown`.
fn write(history: &mut Vec<Write>, changes: BTreeMap<&'static str, Change>, had: u8, shown: u8) {
    // The client may have read the record before its device had all that it has now.
    let (past, read) = (closure(history, had), merged(history, closure(history, had & shown)));
    let values = read.fields.values().filter(|field| !field.is_gone()).flat_map(|field| &field.values);
    let seen: BTreeSet<_> = values.map(|value| value.by.writer.device.0 as usize).collect();
    let mut draft = Draft { seen: Some(seen.iter().copied().map(id).collect()), ..Draft::default() };
    for (&field, change) in &changes {
        match change {
            Change::Set(value) => drop(draft.set.insert(field.into(), value.clone())),
            Change::Unset => draft.unset.push(field.into()),
            Change::Add(amount) => drop(draft.add.insert(field.into(), *amount)),
        }
    }
    let current = merged(history, past.iter().copied());
    // An amount for a field that holds text is refused.
    if let Ok((update, _)) = draft.into_update(id(history.len()), Timestamp(0), Target::Edit(id(99)), &current) {
        history.push(Write { update, changes, past, seen, original: history.len() });
    }
}

/// Adds a stand-in for an earlier write, by a device that lacks that write, unless the device refuses.
fn write_again(history: &mut Vec<Write>, pick: usize, had: u8) {
    let original = history[pick % history.len()].original;
    let mut past = closure(history, had);
    past.retain(|&number| number != original && !history[number].past.contains(&original));
    let Write { update, changes, seen, .. } = &history[original];
    let was_replaced = |&number: &usize| {
        update.replaces.iter().any(|by| history[by.writer.device.0 as usize].original == history[number].original)
    };
    let replaces = past.iter().copied().filter(was_replaced).map(id).collect();
    let mut draft = Draft { set: update.markers(), seen: Some(replaces), ..Draft::default() };
    for (&field, change) in changes {
        match change {
            Change::Set(value) => drop(draft.set.insert(field.into(), value.clone())),
            Change::Unset => draft.unset.push(field.into()),
            Change::Add(_) => {}
        }
    }
    let current = merged(history, past.iter().copied());
    if let Ok((update, _)) = draft.into_update(id(history.len()), Timestamp(0), Target::Edit(id(99)), &current) {
        history.push(Write { update, changes: changes.clone(), past, seen: seen.clone(), original });
    }
}

/// Checks a record that has the writes in `had`. An original and its stand-ins count as one write.
fn check_twins(history: &[Write], had: &[usize], name: &str, field: &Field) {
    let originals: BTreeSet<_> = had.iter().map(|&number| history[number].original).collect();
    let amount = |&original: &usize| match history[original].changes.get(name) {
        Some(Change::Add(amount)) => *amount,
        _ => 0,
    };
    assert_eq!(field.added, originals.iter().map(amount).sum::<i64>(), "the amounts in {name} after {had:?}");
    let original_of = |by: UpdateId| history[by.writer.device.0 as usize].original;
    for &original in &originals {
        let Some(Change::Set(set)) = history[original].changes.get(name) else { continue };
        let mut rewrites = had.iter().map(|&number| &history[number]).filter(|later| later.rewrites(name));
        let is_replaced = rewrites.any(|later| later.update.replaces.iter().any(|&by| original_of(by) == original));
        let standing: Vec<_> = field.values.iter().filter(|value| original_of(value.by) == original).collect();
        assert_eq!(standing.is_empty(), is_replaced, "write {original} in field {name} after {had:?}");
        let absorbed: BTreeSet<_> = history[original].past.iter().map(|&number| history[number].original).collect();
        // A stocktake can be judged once the record has all the amounts that it absorbed.
        for value in standing.into_iter().filter(|_| absorbed.is_subset(&originals)) {
            let since: i64 = originals.difference(&absorbed).map(amount).sum();
            assert_eq!(field.count(value), set.as_i64().map(|start| start + since), "{name} after {had:?}");
        }
    }
}

/// What a modified program may sign. Each number stands for a write, which may be a later one, or itself, or none.
#[derive(Clone, Debug)]
struct Forgery {
    changes: BTreeMap<&'static str, Change>,
    flags: BTreeSet<usize>,
    amount: Option<(usize, &'static str, i64)>,
    gives_origin: bool,
    /// Its values are nobody's twins.
    is_unsure: bool,
    had: u8,
    replaces: u8,
}

/// The record that is forged in. Its create, if any, is the write with this number.
const CREATE: usize = 3;

fn any_forgery() -> impl Strategy<Value = Forgery> {
    let amount = prop::option::of((0..5_usize, prop::sample::select(&FIELDS[..]), 1..99_i64));
    let flags = prop::collection::btree_set(0..5_usize, 0..=2);
    let rarely = prop::array::uniform2(prop::bool::weighted(0.15));
    (any_changes(), flags, amount, rarely, any::<[u8; 2]>()).prop_map(
        |(changes, flags, amount, [gives_origin, is_unsure], [had, replaces])| Forgery {
            changes,
            flags,
            amount,
            gives_origin,
            is_unsure,
            had,
            replaces,
        },
    )
}

fn forge(history: &mut Vec<Write>, forgery: Forgery) {
    let Forgery { changes, flags, amount, gives_origin, is_unsure, had, replaces } = forgery;
    let (number, past) = (history.len(), closure(history, had));
    let mut actions = BTreeMap::new();
    let mut mark = |name: String, value: Value| actions.insert(name, Action::Set(Json::new(&value)));
    for &flag in &flags {
        mark(format!("again/{}", id(flag)), json!({"unsure": is_unsure.then_some(true)}));
    }
    amount.map(|(original, field, add)| mark(format!("again/{}/0", id(original)), json!({"field": field, "add": add})));
    if gives_origin {
        mark(format!("again/{}/via", id(CREATE)), json!({"kind": if number % 2 == 0 { "person" } else { "roster" }}));
    }
    actions.extend(changes.iter().map(|(&field, change)| match change {
        Change::Set(value) => (field.into(), Action::Set(Json::new(value))),
        Change::Unset => (field.into(), Action::Unset),
        Change::Add(amount) => (field.into(), Action::Add(*amount)),
    }));
    let seen: BTreeSet<_> = past.iter().copied().filter(|number| replaces >> number & 1 == 1).collect();
    let change = |(field, action): (String, _)| floodline_record::Change { field: field.into(), action, absorbed: 0 };
    let update = Update {
        id: id(number),
        at: Timestamp(0),
        target: if number == CREATE {
            Target::Create { kind: Kind::Supply, about: None }
        } else {
            Target::Edit(id(CREATE))
        },
        changes: actions.into_iter().map(change).collect(),
        replaces: seen.iter().copied().map(id).collect(),
        body: None,
    };
    assert!(update.is_well_formed());
    history.push(Write { update, changes, past, seen, original: flags.first().copied().unwrap_or(number) });
}

/// Checks a record that has the writes in `had` against the rules for twins, whatever their markers say.
fn check_forged(history: &[Write], had: &[usize], name: &str, field: &Field) {
    let writes = || had.iter().map(|&number| (number, &history[number]));
    let has_stand_in = |original| writes().any(|(number, write)| write.original == original && number != original);
    let own_amount =
        |(_, write): (_, &Write)| if let Some(Change::Add(amount)) = write.changes.get(name) { *amount } else { 0 };
    let marked_amount = |original: usize| {
        let marker = format!("again/{}/0", id(original));
        let first =
            writes().filter(|(_, it)| it.update.changes.iter().any(|it| *it.field == marker)).min_by_key(|it| it.0);
        first?.1.update.amounts_written_again().find(|(field, _)| field == name).map(|(_, amount)| amount)
    };
    let awaited = (0..5).filter(|original| has_stand_in(*original) && !had.contains(original));
    assert_eq!(
        field.added,
        writes().map(own_amount).chain(awaited.filter_map(marked_amount)).sum::<i64>(),
        "after {had:?}"
    );

    let twin_id = |number: usize| {
        let is_unsure = |action: &Action| matches!(action, Action::Set(json) if json.parse()["unsure"] == true);
        if history[number].update.changes.iter().any(|it| is_unsure(&it.action)) {
            number
        } else {
            history[number].original
        }
    };
    let has_fallen = |original: usize| {
        let is_member = |&number: &usize| twin_id(number) == original && history[number].rewrites(name);
        let replaces = |(number, it): (_, &Write)| {
            it.rewrites(name)
                && twin_id(number) != original
                && it.update.origin().is_none()
                && it.seen.iter().any(is_member)
        };
        writes().any(replaces) || (had.contains(&original) && !is_member(&original))
    };
    let standing = writes().filter(|&(number, write)| write.rewrites(name) && !has_fallen(twin_id(number)));
    let standing: BTreeSet<_> = standing.map(|(number, _)| id(number)).collect();
    if standing.is_empty() && writes().any(|(_, write)| write.rewrites(name)) {
        assert!(matches!(&field.values[..], [value] if value.slot == Slot::Removed), "{name} after {had:?}");
    } else {
        assert_eq!(BTreeSet::from_iter(field.values.iter().map(|value| value.by)), standing, "{name} after {had:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn every_causal_order_gives_what_the_model_does(steps in prop::collection::vec((any_changes(), any::<[u8; 2]>()), 1..=6)) {
        let mut history = Vec::new();
        for (changes, [had, shown]) in steps {
            write(&mut history, changes, had, shown);
        }
        let record = merged(&history, 0..history.len());
        for name in FIELDS {
            check_field(&history, name, &record.fields.get(name).cloned().unwrap_or_default());
        }
        for order in causal_orders(&history, Vec::new()) {
            prop_assert_eq!(&merged(&history, order), &record);
        }
    }

    #[test]
    fn stand_ins_and_originals_act_as_one_write_in_every_causal_order(
        steps in prop::collection::vec((any_changes(), any::<[u8; 2]>(), any::<Option<usize>>()), 2..=6),
    ) {
        let mut history = Vec::new();
        for (changes, [had, shown], again) in steps {
            match again.filter(|_| !history.is_empty()) {
                Some(pick) => write_again(&mut history, pick, had),
                None => write(&mut history, changes, had, shown),
            }
        }
        // Replicas that have the same writes agree, whether or not the rest ever arrive.
        let mut states = BTreeMap::new();
        for order in causal_orders(&history, Vec::new()) {
            let mut record = Record::default();
            for (at, &number) in order.iter().enumerate() {
                record.apply(&history[number].update);
                let had = &order[..=at];
                let first = states.entry(BTreeSet::from_iter(had.iter().copied())).or_insert_with(|| {
                    for name in FIELDS {
                        check_twins(&history, had, name, &record.fields.get(name).cloned().unwrap_or_default());
                    }
                    record.clone()
                });
                prop_assert_eq!(&record, &*first, "after {:?}", had);
            }
        }
    }

    #[test]
    fn whatever_markers_say_the_same_writes_give_the_same_record(
        forgeries in prop::collection::vec(any_forgery(), 2..=5),
        names_its_editors in any::<bool>(),
    ) {
        let mut history = Vec::new();
        forgeries.into_iter().for_each(|forgery| forge(&mut history, forgery));
        let mut start = Record::default();
        start.apply(&Update { id: id(50), changes: Vec::new(), replaces: Vec::new(), ..history[0].update });
        start.editors.take_if(|_| !names_its_editors);

        let mut states = BTreeMap::new();
        for order in causal_orders(&history, Vec::new()) {
            let mut record = start.clone();
            for (at, &number) in order.iter().enumerate() {
                let (Write { update, original, .. }, had) = (&history[number], &order[..=at]);
                record.apply(&update.with_advice(order[..at].contains(original)));
                let first = states.entry(BTreeSet::from_iter(had.iter().copied())).or_insert_with(|| {
                    for name in FIELDS {
                        check_forged(&history, had, name, &record.fields.get(name).cloned().unwrap_or_default());
                    }
                    record.clone()
                });
                prop_assert_eq!(&record, &*first, "after {:?}", had);
            }
        }
    }

    #[test]
    fn whatever_edits_claim_to_replace_the_same_writes_give_the_same_record(
        forgeries in prop::collection::vec((any_forgery(), any::<bool>()), 2..=5),
    ) {
        let mut history = Vec::new();
        for (forgery, has_markers) in forgeries {
            let claimed: BTreeSet<_> = (0..6).filter(|number| forgery.replaces >> number & 1 == 1).collect();
            let flags = if has_markers { forgery.flags.clone() } else { BTreeSet::new() };
            forge(&mut history, Forgery { flags, ..forgery });
            let write = history.last_mut().unwrap();
            (write.update.replaces, write.seen) = (claimed.iter().copied().map(id).collect(), claimed);
        }
        let mut states = BTreeMap::new();
        for order in causal_orders(&history, Vec::new()) {
            let mut record = Record::default();
            for (at, &number) in order.iter().enumerate() {
                record.apply(&history[number].update);
                let first = states.entry(BTreeSet::from_iter(order[..=at].iter().copied())).or_insert(record.clone());
                prop_assert_eq!(&record, &*first, "after {:?}", &order[..=at]);
            }
        }
    }
}
