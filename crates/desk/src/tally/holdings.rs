//! What each roster and each supply adds to its camp's totals.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_api::{EntryId, ITEM, Kind, Place, RecordId, RecordView};
use futures_util::future::try_join_all;

use crate::device::Device;
use crate::exchange::Twins;
use crate::fields::{field, says_where};
use crate::problem::Outcome;
use crate::stock::{in_stock, total_key};

/// A roster may have hundreds of guests, so few are read in one step.
const READS_A_STEP: usize = 16;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Stock {
    /// The item and its unit, as the first of its records has them.
    pub names: Arc<[String; 2]>,
    /// The `total_key` of each.
    pub key: Arc<[String; 2]>,
    pub quantity: i64,
    /// When the count that was changed longest ago was changed.
    pub changed_at: i64,
}

impl Stock {
    pub fn add(&mut self, other: &Self) {
        self.quantity = self.quantity.saturating_add(other.quantity);
        self.changed_at = self.changed_at.min(other.changed_at);
    }
}

/// One of a record's `Twins::record_keys`. Only records that share one can be twins, which count once.
type Group = Arc<str>;

enum Amount {
    /// Without those whom a twin roster lists.
    Guests(i64),
    Stock(Option<Stock>),
}

struct Holding {
    groups: Vec<Group>,
    camp: Arc<str>,
    amount: Amount,
}

#[derive(Default)]
pub struct Holdings {
    counted: BTreeMap<RecordId, Holding>,
    groups: BTreeMap<Group, BTreeSet<RecordId>>,
    changed: BTreeSet<RecordId>,
    /// The groups in which twins must be looked for again.
    changed_groups: BTreeSet<Group>,
    /// The records whose place, item or count is still on its way.
    pending: BTreeSet<RecordId>,
}

impl Holdings {
    pub fn len(&self) -> usize {
        self.counted.len()
    }

    pub fn has(&self, record: RecordId) -> bool {
        self.counted.contains_key(&record)
    }

    /// A record that has not been read yet may be one.
    pub fn is_roster(&self, record: RecordId) -> bool {
        self.counted.get(&record).map_or(self.changed.contains(&record), |it| matches!(it.amount, Amount::Guests(..)))
    }

    /// Whether this is a roster or a supply, counted or not.
    pub fn knows(&self, record: RecordId) -> bool {
        self.has(record) || self.changed.contains(&record)
    }

    pub fn note_change(&mut self, record: RecordId) {
        self.changed.insert(record);
    }

    pub fn retry_pending(&mut self) {
        self.changed.extend(&self.pending);
    }

    pub fn has_work(&self) -> bool {
        !self.changed.is_empty() || !self.changed_groups.is_empty()
    }

    pub fn is_incomplete(&self) -> bool {
        !self.pending.is_empty()
    }

    pub async fn count_listed(&mut self, device: &Device, summaries: Vec<RecordView>) -> Outcome<()> {
        for summary in summaries {
            self.count_alone(
                device.filled_in(summary, |field| field == ITEM || says_where(field)).await?,
                device.now(),
            );
        }
        Ok(())
    }

    /// Counts a few changed records again. It looks for twins only `with_groups`, so that a first count does that once.
    pub async fn count_some(&mut self, device: &Device, with_groups: bool) -> Outcome<()> {
        let changed = Vec::from_iter(std::iter::from_fn(|| self.changed.pop_first()).take(READS_A_STEP));
        for view in read_all(device, changed).await? {
            self.count_alone(view, device.now());
        }
        if with_groups
            && self.changed.is_empty()
            && let Some(group) = self.changed_groups.pop_first()
        {
            let members = self.connected_to(group).into_iter().collect();
            self.count_together(read_all(device, members).await?, device.now());
        }
        Ok(())
    }

    /// A group's records, and those of any other group that a renamed one is in.
    fn connected_to(&self, group: Group) -> BTreeSet<RecordId> {
        let (mut records, mut reached, mut next) = (BTreeSet::new(), BTreeSet::from([&group]), vec![&group]);
        while let Some(group) = next.pop() {
            let new = self.groups.get(group).into_iter().flatten().filter(|&&record| records.insert(record));
            let theirs = new.filter_map(|record| self.counted.get(record)).flat_map(|holding| &holding.groups);
            next.extend(theirs.filter(|&group| reached.insert(group)));
        }
        records
    }

    fn count_alone(&mut self, view: RecordView, now: i64) {
        let groups = groups_of(&view);
        for old in self.counted.get(&view.id).into_iter().flat_map(|it| &it.groups).filter(|it| !groups.contains(it)) {
            self.groups.entry(old.clone()).or_default().remove(&view.id);
            self.changed_groups.insert(old.clone());
        }
        for group in groups {
            let members = self.groups.entry(group.clone()).or_default();
            members.insert(view.id);
            self.changed_groups.extend((members.len() > 1).then_some(group));
        }
        self.count_together(vec![view], now);
    }

    fn count_together(&mut self, views: Vec<RecordView>, now: i64) {
        let (twins, redundant) = Twins::among(views.iter(), now);
        for mut view in views {
            self.pending.remove(&view.id);
            self.pending.extend(view.pending.iter().any(|field| says_where(field)).then_some(view.id));
            let amount = if view.kind == Some(Kind::Roster) {
                let repeated = redundant.iter().filter(|it| it.record == view.id);
                let present = repeated.filter_map(EntryId::guest_field).filter(|it| !view.departed.contains_key(it));
                Amount::Guests(view.guests().saturating_sub(present.count()) as i64)
            } else {
                twins.add_amounts(&mut view);
                let stock = stock_of(&view);
                self.pending.extend((stock.is_none() && !view.pending.is_empty()).then_some(view.id));
                Amount::Stock(stock.filter(|_| !redundant.contains(&view.id.into())))
            };
            self.counted
                .insert(view.id, Holding { groups: groups_of(&view), camp: Place::of(&view).key().0.into(), amount });
        }
    }

    pub fn guests(&self) -> BTreeMap<Arc<str>, i64> {
        let mut sums = BTreeMap::new();
        for Holding { camp, amount, .. } in self.counted.values() {
            if let Amount::Guests(guests) = amount {
                *sums.entry(camp.clone()).or_default() += guests;
            }
        }
        sums
    }

    pub fn stock(&self) -> Vec<(Arc<str>, Stock)> {
        let (mut sums, mut positions) = (Vec::<(Arc<str>, Stock)>::new(), std::collections::HashMap::new());
        for Holding { camp, amount, .. } in self.counted.values() {
            let Amount::Stock(Some(stock)) = amount else { continue };
            let at = *positions.entry((camp, &stock.key)).or_insert(sums.len());
            match sums.get_mut(at) {
                Some((_, sum)) => sum.add(stock),
                None => sums.push((camp.clone(), stock.clone())),
            }
        }
        sums
    }
}

fn groups_of(view: &RecordView) -> Vec<Group> {
    Twins::record_keys(view).into_iter().map(Group::from).collect()
}

async fn read_all(device: &Device, records: Vec<RecordId>) -> Outcome<Vec<RecordView>> {
    let mut views = Vec::new();
    for batch in records.chunks(READS_A_STEP) {
        views.extend(try_join_all(batch.iter().map(|&record| device.read(record))).await?.into_iter().flatten());
    }
    Ok(views)
}

fn stock_of(supply: &RecordView) -> Option<Stock> {
    let names = [ITEM, "unit"].map(|name| field(supply, name));
    let quantity = in_stock(supply).filter(|_| !names[0].is_empty())?;
    let key = Arc::new(names.each_ref().map(|name| total_key(name)));
    Some(Stock { names: Arc::new(names), key, quantity, changed_at: supply.age.at })
}
