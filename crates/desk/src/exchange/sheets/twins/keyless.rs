//! The twins among rosters and supplies that have no `IMPORT_KEY`, as those from release 0.2.0 have none.
//!
//! Once one of them is renamed, no index of the device leads to the other. So a shelter's desk lists all of that kind, but
//! only when a page has such a record.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use floodline_api::{IMPORT_KEY, Kind, RecordId, RecordView};
use tokio::time::{Instant, timeout};

use super::Twins;
use crate::device::Device;
use crate::exchange::IMPORTED;
use crate::problem::Outcome;

/// A page waits this long for a listing, which then goes on without it.
const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// A listing serves for this many times as long as it took, which bounds its share of a core.
const SERVES_FOR: u32 = 50;

#[derive(Default)]
struct Listing {
    /// For each record that has any: itself, and the others with which it shares one of its `record_keys`.
    twins: BTreeMap<RecordId, BTreeSet<RecordId>>,
    is_under_way: bool,
    serves_until: Option<Instant>,
}

#[derive(Default)]
pub struct Keyless(Mutex<BTreeMap<Kind, Listing>>);

fn is_keyless(view: &RecordView) -> bool {
    !view.fields.contains_key(IMPORT_KEY) && view.fields.keys().any(|field| field.contains(IMPORTED))
}

impl Keyless {
    fn listings(&self) -> MutexGuard<'_, BTreeMap<Kind, Listing>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns whether the caller is to list this kind.
    fn begin(&self, kind: Kind) -> bool {
        let mut listings = self.listings();
        let listing = listings.entry(kind).or_default();
        listing.serves_until.is_none_or(|until| until <= Instant::now())
            && !std::mem::replace(&mut listing.is_under_way, true)
    }
}

/// Those of these records that may have a keyless twin, and those twins.
pub async fn twins_of(device: &Device, views: &[&RecordView]) -> BTreeSet<RecordId> {
    let mut records = BTreeSet::new();
    for kind in [Kind::Roster, Kind::Supply].into_iter().filter(|_| device.is_shelter()) {
        let keyless = Vec::from_iter(views.iter().filter(|view| view.kind == Some(kind) && is_keyless(view)));
        if !keyless.is_empty() && device.keyless.begin(kind) {
            _ = timeout(LONGEST_WAIT, tokio::spawn(refresh(device.new_session(), kind))).await;
        }
        let listings = device.keyless.listings();
        records.extend(keyless.iter().filter_map(|view| listings.get(&kind)?.twins.get(&view.id)).flatten());
    }
    records
}

async fn refresh(device: Device, kind: Kind) {
    let began = Instant::now();
    let twins = list(&device, kind).await;
    let mut listings = device.keyless.listings();
    let listing = listings.entry(kind).or_default();
    (listing.is_under_way, listing.serves_until) = (false, Some(Instant::now() + began.elapsed() * SERVES_FOR));
    if let Ok(twins) = twins {
        listing.twins = twins;
    }
}

async fn list(device: &Device, kind: Kind) -> Outcome<BTreeMap<RecordId, BTreeSet<RecordId>>> {
    let (mut all, mut by_key) = (device.every(kind), BTreeMap::<_, BTreeSet<_>>::new());
    while let Some(view) = all.next().await? {
        if is_keyless(&view) {
            Twins::record_keys(&view).into_iter().for_each(|key| _ = by_key.entry(key).or_default().insert(view.id));
        }
    }
    let mut twins = BTreeMap::<_, BTreeSet<_>>::new();
    for group in by_key.values().filter(|group| group.len() > 1) {
        group.iter().for_each(|&record| twins.entry(record).or_default().extend(group));
    }
    Ok(twins)
}
