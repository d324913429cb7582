//! Devices that import one file while they are apart each make an entry of every row. Those entries are *twins*.
//!
//! A twin that nobody has touched since adds nothing, so it is left out of lists, searches, exports and later imports.
//! Every device keeps the same one: any that has been touched, or else the first of those that have had the most imports.
//! Nothing is written, so if a twin that
//! was left out proves to have been used elsewhere, it is simply shown again.
//!
//! Twin supplies are one stock, so what has been received or handed out on any of them counts on the one that is kept.
//! If they come from two versions of a file and their counts differ, the one that is kept shows both, as a dispute.
//!
//! A page or a search may have only one of two twins, so those ask [`Twins::around`], which looks up the rest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Edit, EntryId, Kind, MAX_RESULTS, RecordId, RecordView, SortKey, UpdateId, ValueView, Window};
use floodline_sheets::comparable;
use futures_util::future::try_join_all;

use super::cells::{Cell, digest};
use super::stored::{IMPORTED, Mark, Stored};
use crate::device::Device;
use crate::fields::field;
use crate::problem::Outcome;
use crate::stock::QUANTITY;

/// Written with an imported stocktake: the sum of the amounts that it had seen on each twin, and takes the place of.
pub const TWINS_COUNTED: &str = "imported-twins";

/// Leaves room for the device's other clients.
const LOOK_UPS_AT_ONCE: usize = 32;

/// Each group of twins, under each of its `keys`.
#[derive(Default)]
pub struct Twins(BTreeMap<String, Group>);

struct Group {
    /// The entry that is kept, after whether it is untouched, how many rows it has had, and whether it has no amounts.
    kept: (bool, (Reverse<usize>, bool), EntryId),
    /// Its count was imported, so it says which of the others' amounts it includes.
    takes_amounts: bool,
    /// When its count was written.
    counted_at: Option<i64>,
    /// For each untouched supply that has had amounts: their sum, and the age of the last.
    amounts: BTreeMap<RecordId, (i64, floodline_api::Age)>,
    /// For each untouched supply: the count that it was imported with, and the last second of that count's date.
    counts: BTreeMap<RecordId, (ValueView, Option<i64>)>,
}

fn amounts(supply: &RecordView) -> i64 {
    let count = supply.values("quantity").next();
    count.and_then(|count| Some(count.value.as_i64()?.saturating_sub(count.counted?))).unwrap_or(0)
}

/// Whether the count that a twin was imported with still stands against the one that is kept.
fn is_a_rival(kept: &Stored, twin: RecordId, count: &ValueView, as_of: Option<i64>) -> bool {
    let is_current = |by| kept.values(QUANTITY).any(|own| own.by == by);
    let has_count = |mark: &Mark| mark.digests[Cell::Quantity] == digest(&count.value.to_string());
    let is_later = |mark: &Mark| mark.as_of.zip(as_of).is_some_and(|(ours, theirs)| ours.first > theirs);
    let settles =
        |mark: &Mark| (is_current(mark.by) || mark.by == Some(kept.id.record)) && (has_count(mark) || is_later(mark));
    let has_seen_it = |note: &ValueView| is_current(note.by) && note.value.get(twin.to_string()).is_some();
    twin != kept.id.record && !kept.marks.iter().any(settles) && !kept.values(TWINS_COUNTED).any(has_seen_it)
}

/// Whether `add_amounts` has put this count on the supply, from a twin that differs.
pub(super) fn is_a_twins(supply: &RecordView, count: &ValueView) -> bool {
    supply.value(TWINS_COUNTED).zip(count.by).is_some_and(|(sums, by)| sums.get(by.to_string()).is_some())
}

/// What twins have in common: a row of one file, or equal rows of two versions of a file. They are always in one camp,
/// since two camps may each load the same allocation for a "Gym" of their own.
fn keys<'a>(stored: &'a Stored) -> impl Iterator<Item = String> + 'a {
    stored.marks.iter().flat_map(|mark| row_keys(stored, mark)).chain(stock_keys(stored))
}

fn row_keys(stored: &Stored, mark: &Mark) -> Vec<String> {
    let rows = mark.key.map(String::from).into_iter().chain([format!("{} {:?}", mark.digests, stored.id.guest)]);
    rows.map(|row| format!("{row} {}", comparable(&stored.place.camp))).collect()
}

/// What supplies have in common whose rows differ only in their counts or dates. An export's ids tell its rows apart.
fn stock_keys<'a>(stored: &'a Stored) -> impl Iterator<Item = String> + 'a {
    let founding = stored.marks.iter().filter(|mark| stored.id.guest.is_none() && mark.by == Some(stored.id.record));
    founding.map(|Mark { digests, updates, .. }| {
        let names = [Cell::Place, Cell::Name, Cell::Unit].map(|cell| comparable(&stored.texts[cell]));
        format!(
            "{names:?} {} {} {:?}",
            comparable(&stored.place.camp),
            digests[Cell::Notes],
            updates.map(|_| digests[Cell::Id])
        )
    })
}

/// Whether a supply has one count, and no import has changed its notes.
fn differs_only_by_counts(stored: &Stored) -> bool {
    let notes = |mark: &Mark| mark.digests[Cell::Notes];
    stored.values(QUANTITY).count() == 1 && stored.marks.iter().all(|mark| notes(mark) == notes(&stored.marks[0]))
}

/// Whether another twin can stand for it. A supply with amounts must be one that any twin can stand for, since its amounts
/// would count twice if it were still listed.
fn is_dispensable(stored: &Stored) -> bool {
    stored.is_untouched() && (amounts(stored.view) == 0 || differs_only_by_counts(stored))
}

/// The rosters or supplies between two keys of their list.
async fn listed_between(device: &Device, kind: Kind, after: SortKey, before: SortKey) -> Outcome<Vec<RecordView>> {
    let (mut window, mut found, mut next) = (Window::new("", device.camp()), Vec::new(), None);
    (window.after, window.before) = (Some(after), Some(before));
    loop {
        let listing = device.list_sorted(kind, next, &window, MAX_RESULTS as usize).await?;
        found.extend(listing.records);
        next = listing.next;
        if next.is_none() {
            return Ok(found);
        }
    }
}

impl Twins {
    /// As [`Self::among`], but with every other record that the device has for the same places and items.
    pub async fn around(device: &Device, views: Vec<&RecordView>) -> Outcome<(Self, BTreeSet<EntryId>)> {
        let (window, mut known) = (Window::new("", device.camp()), BTreeMap::<_, BTreeSet<_>>::new());
        for view in views.iter().filter(|view| view.fields.keys().any(|field| field.contains(IMPORTED))) {
            if let (Some(kind @ (Kind::Roster | Kind::Supply)), Some(key)) = (view.kind, window.key(view)) {
                known.entry((kind, key.text.clone())).or_default().insert(key);
            }
        }
        // Twins are next to each other in their list. Only the gaps are asked for, so no roster is read a second time.
        let mut gaps = Vec::new();
        for ((kind, text), keys) in known {
            let [first, last] = [text.clone(), text + "\0"].map(|text| SortKey { text, record: RecordId::default() });
            let bounds = Vec::from_iter([first].into_iter().chain(keys).chain([last]));
            gaps.extend(bounds.windows(2).map(|pair| listed_between(device, kind, pair[0].clone(), pair[1].clone())));
        }
        let mut others = Vec::new();
        while !gaps.is_empty() {
            let batch = gaps.split_off(gaps.len().saturating_sub(LOOK_UPS_AT_ONCE));
            for summary in try_join_all(batch).await?.concat() {
                others.push(device.filled_in(summary, |field| field == "item").await?);
            }
        }
        Ok(Self::among(views.into_iter().chain(&others), device.now()))
    }

    /// Rosters without the guests who are listed on another, and supplies with their twins' amounts. A record that has
    /// nothing but redundant entries gives nothing.
    pub async fn merge(device: &Device, views: Vec<RecordView>) -> Outcome<Vec<Option<RecordView>>> {
        let (twins, redundant) = Self::around(device, views.iter().collect()).await?;
        let merged = |mut view: RecordView| {
            let (first, before) = (EntryId::from(view.id), view.fields.len());
            for guest in redundant.range(&first..).take_while(|it| it.record == first.record) {
                guest.guest_field().and_then(|field| view.fields.remove(&field));
            }
            let is_emptied = view.fields.len() < before && view.guests() + view.departed.len() == 0;
            twins.add_amounts(&mut view, device.now());
            (!is_emptied && !redundant.contains(&first)).then_some(view)
        };
        Ok(views.into_iter().map(merged).collect())
    }

    /// The edit that keeps one of the counts that a supply and its twins show. Nothing if
    /// no twin has a part in that count.
    pub async fn keeping(device: &Device, supply: &RecordView, keep: Option<UpdateId>) -> Outcome<Option<Edit>> {
        let merged = Self::merge(device, vec![supply.clone()]).await?.pop().flatten();
        Ok(merged.and_then(|merged| {
            let count = merged.values(QUANTITY).find(|count| count.by == keep)?.value.clone();
            let set = [(QUANTITY.into(), count), (TWINS_COUNTED.into(), merged.value(TWINS_COUNTED)?.clone())].into();
            Some(Edit { set, version: Some(supply.version), ..Edit::default() })
        }))
    }

    /// The twins among these rosters, supplies or summaries of hits, and those of their entries that are redundant.
    pub fn among<'a>(views: impl Iterator<Item = &'a RecordView>, now: i64) -> (Self, BTreeSet<EntryId>) {
        let mut by_place = BTreeMap::<_, Vec<_>>::new();
        for view in views.filter(|view| matches!(view.kind, Some(Kind::Roster | Kind::Supply))) {
            let place = [field(view, "place"), field(view, "item")].map(|it| comparable(&it));
            by_place.entry(place).or_default().push(view);
        }
        // Nearly every place has one record, whose entries then need not be looked at.
        let shared = by_place.into_values().filter(|views| views.iter().any(|view| view.id != views[0].id)).flatten();
        let (stored, mut twins): (Vec<_>, _) =
            (shared.flat_map(|view| Stored::all_in(view, now)).collect(), Self::default());
        stored.iter().for_each(|it| twins.note(it));
        let redundant = stored.iter().filter(|it| twins.is_redundant(it)).map(|it| it.id.clone()).collect();
        (twins, redundant)
    }

    pub(super) fn note(&mut self, stored: &Stored) {
        let (rank, view) = (
            (is_dispensable(stored), (Reverse(stored.marks.len()), amounts(stored.view) == 0), stored.id.clone()),
            stored.view,
        );
        let is_imported = |count: &ValueView| {
            stored.marks.iter().any(|mark| mark.by == count.by)
                || view.values(TWINS_COUNTED).any(|it| it.by == count.by)
                || is_a_twins(view, count)
        };
        let takes_amounts = view.fields.get("quantity").is_some_and(|counts| counts.iter().all(is_imported));
        let counted_at = view.values(QUANTITY).map(|count| count.at).max();
        let first_count =
            view.values(QUANTITY).next().filter(|_| rank.0 && differs_only_by_counts(stored)).map(|count| {
                let value = count.counted.map_or(count.value.clone(), Into::into);
                let as_of = stored.marks.iter().filter_map(|mark| Some(mark.as_of?.last)).max();
                (ValueView { value, counted: None, by: Some(view.id), ..count.clone() }, as_of)
            });
        for key in keys(stored) {
            let new = || Group {
                kept: rank.clone(),
                takes_amounts,
                counted_at,
                amounts: BTreeMap::new(),
                counts: BTreeMap::new(),
            };
            let group = self.0.entry(key).or_insert_with(new);
            if rank < group.kept {
                (group.kept, group.takes_amounts, group.counted_at) = (rank.clone(), takes_amounts, counted_at);
            }
            group.counts.extend(first_count.clone().map(|count| (view.id, count)));
            group.amounts.extend((rank.0 && amounts(view) != 0).then(|| (view.id, (amounts(view), view.age))));
        }
    }

    pub(super) fn is_redundant(&self, stored: &Stored) -> bool {
        let is_replaced =
            |group: &Group| group.kept.2 != stored.id && (group.takes_amounts || amounts(stored.view) == 0);
        let has_row = |mark| row_keys(stored, mark).iter().filter_map(|key| self.0.get(key)).any(is_replaced);
        // The twin that is kept can show one other count, unless its own was made at a desk before that.
        let has_stock = |group: &Group| {
            let is_shown = |count: &ValueView| group.takes_amounts || Some(count.at) <= group.counted_at;
            is_replaced(group) && differs_only_by_counts(stored) && stored.values(QUANTITY).all(is_shown)
        };
        is_dispensable(stored)
            && (stored.marks.iter().all(has_row)
                || stock_keys(stored).filter_map(|key| self.0.get(&key)).any(has_stock))
    }

    /// Adds its redundant twins' amounts to a supply that is kept, and puts their sums in `TWINS_COUNTED`. Their
    /// counts that differ from its own, and that no stocktake has replaced, are put beside it.
    pub fn add_amounts(&self, supply: &mut RecordView, now: i64) {
        if supply.kind != Some(Kind::Supply) || self.0.is_empty() {
            return;
        }
        let stored = Stored::all_in(supply, now);
        let groups = stored.iter().flat_map(keys).filter_map(|key| self.0.get(&key));
        let own: Vec<_> = groups.filter(|group| group.takes_amounts && group.kept.2.record == supply.id).collect();
        let others: BTreeMap<_, _> =
            own.iter().flat_map(|group| &group.amounts).filter(|(id, _)| **id != supply.id).collect();
        let counts = own.iter().flat_map(|group| &group.counts);
        let rivals: BTreeMap<_, _> =
            counts.filter(|(id, (count, as_of))| is_a_rival(&stored[0], **id, count, *as_of)).collect();
        if others.is_empty() && rivals.is_empty() && !supply.fields.contains_key(TWINS_COUNTED) {
            return;
        }
        let sums = rivals
            .keys()
            .map(|id| (id.to_string(), 0))
            .chain(others.iter().map(|(id, (sum, _))| (id.to_string(), *sum)))
            .collect();
        let own_amounts = amounts(supply);
        let total = |sums: &serde_json::Value| {
            let sums = sums.as_object().into_iter().flat_map(|sums| sums.values());
            sums.filter_map(|sum| sum.as_i64()).fold(0, i64::saturating_add)
        };
        let notes = supply.fields.remove(TWINS_COUNTED).unwrap_or_default();
        for count in supply.fields.get_mut("quantity").into_iter().flatten() {
            let Some(own) = count.value.as_i64() else { continue };
            let included = notes.iter().find(|note| note.by == count.by).map_or(0, |note| total(&note.value));
            count.counted = count.counted.or(Some(own));
            count.value = own.saturating_add(total(&sums)).saturating_sub(included).into();
        }
        for (rival, _) in rivals.into_values() {
            let (counted, counts) = (rival.value.as_i64(), supply.fields.entry(QUANTITY.into()).or_default());
            let value = counted.map(|it| it.saturating_add(own_amounts).saturating_add(total(&sums))).into();
            if counts.iter().all(|count| count.value != value) {
                counts.push(ValueView { value, counted, ..rival.clone() });
            }
        }
        supply.fields.insert(TWINS_COUNTED.into(), vec![ValueView { value: sums, ..ValueView::default() }]);
        supply.age = others.values().map(|(_, age)| *age).fold(supply.age, |a, b| if b.at > a.at { b } else { a });
    }
}
