//! The twins among rosters and supplies that have no `IMPORT_KEY`, as those from release 0.2.0 have none.
//!
//! Once one of them is renamed, no index of the device leads to the other. So a shelter's desk lists all of that kind, but
//! only when a page has such a record.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodline_api::{IMPORT_KEY, Kind, RecordId, RecordView};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::Twins;
use crate::device::Device;
use crate::exchange::IMPORTED;
use crate::problem::Outcome;

/// A page waits this long for a new listing, and then uses the last one. It always waits for the first.
const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// A listing serves for this many times as long as it took, which bounds its share of a core.
const SERVES_FOR: u32 = 50;

/// For each record that has any: itself, and the others with which it shares one of its `record_keys`.
type Groups = BTreeMap<RecordId, BTreeSet<RecordId>>;

#[derive(Default)]
struct Listing {
    twins: Groups,
    is_under_way: bool,
    serves_until: Option<Instant>,
}

#[derive(Default)]
pub struct Keyless(watch::Sender<BTreeMap<Kind, Listing>>);

pub fn is_keyless(view: &RecordView) -> bool {
    !view.fields.contains_key(IMPORT_KEY) && view.fields.keys().any(|field| field.contains(IMPORTED))
}

impl Keyless {
    /// Returns once this kind has been listed, and has it listed again by `list` if that is due.
    async fn refresh(&self, kind: Kind, list: impl Future<Output = Outcome<Groups>> + Send + 'static) {
        let is_due = self.0.send_if_modified(|listings| {
            let listing = listings.entry(kind).or_default();
            listing.serves_until.is_none_or(|until| until <= Instant::now())
                && !std::mem::replace(&mut listing.is_under_way, true)
        });
        if is_due {
            let (listings, began) = (self.0.clone(), Instant::now());
            let listed = tokio::spawn(async move {
                let twins = list.await;
                listings.send_modify(|listings| {
                    let listing = listings.entry(kind).or_default();
                    listing.is_under_way = false;
                    listing.serves_until = Some(Instant::now() + began.elapsed() * SERVES_FOR);
                    twins.into_iter().for_each(|twins| listing.twins = twins);
                });
            });
            _ = timeout(LONGEST_WAIT, listed).await;
        }
        _ = self.0.subscribe().wait_for(|listings| listings[&kind].serves_until.is_some()).await;
    }
}

/// Those of these records that may have a keyless twin, and those twins.
pub async fn twins_of(device: &Device, views: &[&RecordView]) -> BTreeSet<RecordId> {
    let mut records = BTreeSet::new();
    for kind in [Kind::Roster, Kind::Supply].into_iter().filter(|_| device.is_shelter()) {
        let keyless = Vec::from_iter(views.iter().filter(|view| view.kind == Some(kind) && is_keyless(view)));
        if !keyless.is_empty() {
            device.keyless.refresh(kind, list(device.new_session(), kind)).await;
        }
        let listings = device.keyless.0.borrow();
        records.extend(keyless.iter().filter_map(|view| listings.get(&kind)?.twins.get(&view.id)).flatten());
    }
    records
}

async fn list(device: Device, kind: Kind) -> Outcome<Groups> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn every_page_waits_for_the_first_listing_and_none_for_a_slow_later_one() {
        let (keyless, takes) = (Keyless::default(), Duration::from_secs(2));
        let page = || async {
            let began = Instant::now();
            let list = async move {
                tokio::time::sleep(takes).await;
                Ok([Default::default()].into())
            };
            keyless.refresh(Kind::Supply, list).await;
            (keyless.0.borrow()[&Kind::Supply].twins.len(), began.elapsed())
        };
        assert_eq!(tokio::join!(page(), page()), ((1, takes), (1, takes)));
        tokio::time::sleep(takes * SERVES_FOR).await;
        assert_eq!(page().await, (1, LONGEST_WAIT));
    }
}
