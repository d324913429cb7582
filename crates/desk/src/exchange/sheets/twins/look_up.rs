//! Asking the device for the twins of the records that a page or a search has.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{
    Edit, EntryId, IMPORT_KEY, Kind, MAX_LINKS_ASKED, MAX_RESULTS, RecordId, RecordView, SortKey, UpdateId, Window,
};
use futures_util::future::try_join_all;

use super::{TwinGuest, Twins, keyless, notes_for_a_count, sharing_a_key};
use crate::device::Device;
use crate::exchange::IMPORTED;
use crate::fields::setting;
use crate::problem::Outcome;
use crate::stock::QUANTITY;

/// Leaves room for the device's other clients.
const LOOK_UPS_AT_ONCE: usize = 32;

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

/// Those of these records that share an `IMPORT_KEY` with any other, and those others.
async fn imported_under_the_same_keys(device: &Device, views: &[&RecordView]) -> Outcome<BTreeSet<RecordId>> {
    let has_a_key = |view: &&&RecordView| {
        matches!(view.kind, Some(Kind::Roster | Kind::Supply)) && view.fields.contains_key(IMPORT_KEY)
    };
    under_the_same_keys(device, views.iter().filter(has_a_key).map(|view| view.id.into()).collect()).await
}

async fn under_the_same_keys(device: &Device, ids: BTreeSet<EntryId>) -> Outcome<BTreeSet<RecordId>> {
    let mut records = BTreeSet::new();
    for batch in Vec::from_iter(ids).chunks(MAX_LINKS_ASKED) {
        let pairs = device.links(batch.to_vec()).await?.pairs;
        records.extend(pairs.into_iter().flat_map(|(one, other)| [one.record, other.record]));
    }
    Ok(records)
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
        let mut whole = BTreeMap::new();
        while !gaps.is_empty() {
            let batch = gaps.split_off(gaps.len().saturating_sub(LOOK_UPS_AT_ONCE));
            for summary in try_join_all(batch).await?.concat() {
                whole.insert(summary.id, device.filled_in(summary, |_| true).await?);
            }
        }
        let mut unread = imported_under_the_same_keys(device, &views).await?;
        unread.extend(keyless::twins_of(device, &views).await);
        // A hit has only one of its roster's guests, and a list has no long values.
        let shared = sharing_a_key(views.iter().copied().chain(whole.values()));
        unread.extend(shared.into_keys());
        let is_whole = |view: &&&RecordView| view.kind == Some(Kind::Supply) && view.pending.is_empty();
        whole.extend(views.iter().filter(is_whole).map(|&view| (view.id, view.clone())));
        unread.retain(|id| !whole.contains_key(id));
        for batch in Vec::from_iter(unread).chunks(LOOK_UPS_AT_ONCE) {
            let read = try_join_all(batch.iter().map(|&id| device.read(id))).await?;
            whole.extend(read.into_iter().flatten().map(|view| (view.id, view)));
        }
        let rest = views.into_iter().filter(|view| !whole.contains_key(&view.id));
        Ok(Self::among(rest.chain(whole.values()), device.now()))
    }

    /// Each guest who has a twin, on these rosters and on those that were imported under the same keys.
    pub async fn of_guests_on(device: &Device, rosters: BTreeSet<RecordId>) -> Outcome<BTreeMap<EntryId, TwinGuest>> {
        let mut views = Vec::new();
        for roster in under_the_same_keys(device, rosters.into_iter().map(EntryId::from).collect()).await? {
            views.extend(device.read(roster).await?.filter(|view| view.kind == Some(Kind::Roster)));
        }
        Ok(Self::among(views.iter(), device.now()).0.guests)
    }

    /// Reads a record for what its entries say, allowing for their twins. It is not for making an edit from.
    pub async fn read(device: &Device, id: RecordId) -> Outcome<Option<RecordView>> {
        Ok(Self::read_with_twins(device, id).await?.map(|(view, _)| view))
    }

    pub async fn read_with_twins(device: &Device, id: RecordId) -> Outcome<Option<(RecordView, Self)>> {
        let Some(view) = device.read(id).await? else { return Ok(None) };
        Self::allow_for(device, view).await.map(Some)
    }

    /// What `read_with_twins` makes of a record that has just been read.
    pub async fn allow_for(device: &Device, mut view: RecordView) -> Outcome<(RecordView, Self)> {
        let (twins, _) = Self::around(device, vec![&view]).await?;
        twins.follow_the_kept(&mut view, device.now());
        twins.add_notes(&mut view, device.now());
        twins.add_amounts(&mut view);
        twins.add_beds(&mut view, device.now());
        Ok((view, twins))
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
            twins.add_notes(&mut view, device.now());
            twins.add_amounts(&mut view);
            twins.add_beds(&mut view, device.now());
            (!is_emptied && !redundant.contains(&first)).then_some(view)
        };
        Ok(views.into_iter().map(merged).collect())
    }

    /// One record as `merge` gives it, or as it is if all of it is redundant.
    pub async fn merge_one(device: &Device, view: RecordView) -> Outcome<RecordView> {
        Ok(Self::merge(device, vec![view.clone()]).await?.pop().flatten().unwrap_or(view))
    }

    /// The fields to write with a new count of a supply that `merge` gave, so that it replaces its twins' counts too.
    pub fn notes_for_a_recount(merged: &RecordView) -> Vec<(String, serde_json::Value)> {
        notes_for_a_count(merged, &BTreeSet::new())
    }

    /// The edit that keeps one of the values that an entry and its twins show in a field. Nothing if no twin has a part in it.
    pub async fn keeping(
        device: &Device,
        view: &RecordView,
        field: &str,
        keep: Option<UpdateId>,
    ) -> Outcome<Option<Edit>> {
        let merged = Self::merge_one(device, view.clone()).await?;
        let Some(kept) = merged.values(field).find(|value| value.by == keep) else { return Ok(None) };
        let mut edit = setting(field, kept.value.clone());
        let notes = Self::notes_for_a_recount(&merged);
        if field != QUANTITY || notes.is_empty() {
            return Ok(view.values(field).all(|own| own.by != keep).then_some(edit));
        }
        edit.set.extend(notes);
        Ok(Some(Edit { version: Some(view.version), ..edit }))
    }
}
