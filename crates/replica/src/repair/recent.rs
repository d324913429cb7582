//! Which records the newest part of a device's view has changed.
//!
//! An update's id does not name its record. So a device that has lost an update to damage would have to withhold every
//! record until the update came back, and for good if that was the last copy. But only a new update can be on so few disks.
//! The device therefore saves, with each change to its causal history, the records that its latest edits were to.
//! After a repair, each record then waits only until the view is back to where that record last changed.
//!
//! Creates are not listed, since a record shows for itself whether it has its create. The newest steps are in the
//! history's own row, and older ones are moved to pages, which are written once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use floodline_disk::{Disk, Table};
use floodline_fleet::{Claims, Role};
use floodline_record::{RecordId, Update};
use serde::{Deserialize, Serialize};

use crate::client::{History, Moment};
use crate::log::Log;
use crate::member::{Cache, Outbox};
use crate::storage::rows::{Rows, decode, encode, number_in};
use crate::version::{HighWaterMarks, VersionVector};

/// Present once a cache has released a record. It then no longer hears of every change to the records that it created.
const HAS_RELEASED: &[u8] = b"has released";
/// In `Table::State`, followed by a page's number.
const PAGE: &[u8] = b"recent changes ";
/// In `Table::Retries`, for as long as the wait after a repair.
const LAST_CHANGES: &[u8] = b"last changes";
const NEVER_RELEASED: &[u8] = b"last changes: never released";
/// The records and the frontiers' entries that the history's row may name, at about 10 bytes each. It is written with
/// most replies.
const MAX_ROW_ITEMS: usize = 48;
/// As many as the pages may name, if the disk has this much for each.
const MAX_ITEMS: usize = 16_384;
const DISK_AN_ITEM: u64 = 16 << 10;

#[derive(Clone, Serialize, Deserialize)]
struct Step {
    /// The view's frontier afterwards.
    frontier: VersionVector,
    /// Each with whether the step may have added an amount to it.
    records: Vec<(RecordId, bool)>,
}

impl Step {
    fn items(&self) -> usize {
        1 + self.frontier.len() + self.records.len()
    }
}

/// What is remembered of a row of steps.
#[derive(Clone)]
struct Page {
    number: u64,
    items: usize,
    /// That of its last step.
    frontier: VersionVector,
}

impl Page {
    fn of(number: u64, steps: &VecDeque<Step>) -> Option<Self> {
        Some(Self { number, items: steps.iter().map(Step::items).sum(), frontier: steps.back()?.frontier.clone() })
    }

    fn key(&self) -> Vec<u8> {
        [PAGE, &self.number.to_be_bytes()].concat()
    }
}

fn if_short(frontier: &VersionVector) -> Option<VersionVector> {
    (frontier.len() <= MAX_ROW_ITEMS / 2).then(|| frontier.clone())
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RecentChanges {
    /// The frontier before the first step. Any record may have changed up to there. Nothing if that is unknown or too long.
    base: Option<VersionVector>,
    /// Those after the last page.
    steps: VecDeque<Step>,
    #[serde(skip)]
    items_in_steps: usize,
    /// The frontier up to which every edit is listed, unless that is too long.
    #[serde(skip)]
    reached: Option<VersionVector>,
    /// Nothing until the pages of an earlier list have been deleted.
    #[serde(skip)]
    pages: Option<VecDeque<Page>>,
    /// The moment of the device's history at which this was saved.
    #[serde(skip)]
    saved_at: Option<Moment>,
}

impl RecentChanges {
    pub fn starting_at(frontier: &VersionVector) -> Self {
        Self { base: if_short(frontier), reached: if_short(frontier), ..Self::default() }
    }

    /// Goes on with the list that a shelter saved in its last run, and adds the edits that its log has gained since.
    pub fn resume(disk: &dyn Disk, log: &Log) -> Option<Self> {
        let (mut changes, _) = Self::load(disk)?;
        let reached = changes.reached.as_ref().filter(|reached| log.vector().covers(reached))?;
        let (mut unlisted, mut within) = (Vec::new(), reached.clone());
        for (_, item) in log.items_from(0).rev() {
            match within.has(item.span) {
                true => within.merge(&item.needs),
                false => unlisted.push(item.span),
            }
        }
        if unlisted.iter().map(|span| (span.last - span.first) as usize + 1).sum::<usize>() > MAX_ITEMS {
            return None;
        }
        let mut updates = Vec::new();
        let is_readable = unlisted.into_iter().all(|span| {
            let listed = within.get(span.stream);
            log.visit(disk, span, |n, update| updates.extend((n > listed).then(|| Arc::new(update.clone()))))
        });
        changes.note(log.frontier(), &updates, &[]);
        is_readable.then_some(changes)
    }

    /// The view has reached `frontier` by taking these updates and whole copies.
    pub fn note(&mut self, frontier: &VersionVector, updates: &[Arc<Update>], copies: &[RecordId]) {
        if self.base.is_none() {
            *self = Self { saved_at: self.saved_at, ..Self::starting_at(frontier) };
            return;
        }
        self.reached = if_short(frontier);
        let mut records: BTreeMap<_, _> = copies.iter().map(|&id| (id, true)).collect();
        for edit in updates.iter().filter(|update| update.record() != update.id) {
            let adds = edit.changes.iter().any(|it| it.is_amount()) || edit.stands_for().next().is_some();
            *records.entry(edit.record()).or_default() |= adds;
        }
        if records.is_empty() {
            return;
        }
        let step = Step { frontier: frontier.clone(), records: records.into_iter().collect() };
        self.items_in_steps += step.items();
        self.steps.push_back(step);
        self.keep_only(MAX_ITEMS);
    }

    /// Forgets the oldest steps, and with them every page, until the rest have at most so many items.
    fn keep_only(&mut self, items: usize) {
        while let Some(step) = self.steps.pop_front_if(|_| self.items_in_steps > items) {
            self.items_in_steps -= step.items();
            (self.base, self.pages) = (if_short(&step.frontier), None);
        }
    }

    /// Call it with every reply. It writes only if the history has moved on.
    pub fn save(&mut self, disk: &mut dyn Disk, moment: Option<Moment>) {
        if std::mem::replace(&mut self.saved_at, moment) == moment {
            return;
        }
        let has_room = disk.room() > disk.capacity() / 8;
        let allowance = if has_room { MAX_ITEMS.min((disk.capacity() / DISK_AN_ITEM) as usize) } else { 0 };
        self.keep_only(allowance.max(MAX_ROW_ITEMS));
        let mut pages = self.pages.take().unwrap_or_else(|| {
            disk.clear(Table::State, PAGE);
            VecDeque::new()
        });
        if self.items_in_steps > MAX_ROW_ITEMS {
            self.turn_page(disk, &mut pages, allowance);
        }
        History::attach(disk, &encode(&(&*self, pages.len(), &self.reached)));
        self.pages = Some(pages);
    }

    fn turn_page(&mut self, disk: &mut dyn Disk, pages: &mut VecDeque<Page>, allowance: usize) {
        let steps = std::mem::take(&mut self.steps);
        let page = Page::of(pages.back().map_or(0, |last| last.number + 1), &steps).expect("only steps have items");
        self.items_in_steps = 0;
        disk.save(Table::State, &page.key(), &steps);
        pages.push_back(page);
        let mut items: usize = pages.iter().map(|page| page.items).sum();
        while let Some(oldest) = pages.pop_front_if(|_| items > allowance) {
            items -= oldest.items;
            disk.delete(Table::State, &oldest.key());
            self.base = if_short(&oldest.frontier);
        }
    }

    /// The list as it was last saved, and the steps in its pages.
    fn load(disk: &dyn Disk) -> Option<(Self, Vec<Step>)> {
        let attachment = History::attachment(disk)?;
        let (saved, rest) = postcard::take_from_bytes::<Self>(&attachment).ok()?;
        let (page_count, reached): (usize, _) = decode(rest).unwrap_or_default();
        let (mut pages, mut paged) = (VecDeque::new(), Vec::new());
        disk.each(Table::State, PAGE, |key, steps: VecDeque<Step>| {
            pages.extend(Page::of(number_in(key), &steps));
            paged.extend(steps);
        });
        let items_in_steps = saved.steps.iter().map(Step::items).sum();
        (pages.len() == page_count).then_some((Self { items_in_steps, reached, pages: Some(pages), ..saved }, paged))
    }

    pub fn note_release(disk: &mut dyn Disk) {
        disk.put(Table::State, HAS_RELEASED, &[0]);
    }
}

/// What a repair has found out from that list.
#[derive(Serialize, Deserialize)]
pub(super) struct LastChanges {
    changes: RecentChanges,
    /// The creates of the records whose every change a cache heard of. A shelter hears of all.
    followed: Option<HighWaterMarks>,
    /// If the cache stopped following some of those, the ones that it is known to have followed throughout.
    #[serde(skip)]
    never_released: Option<BTreeSet<RecordId>>,
}

impl LastChanges {
    /// `Table::State` must be intact.
    pub fn recover(disk: &dyn Disk, me: &Claims) -> Option<Self> {
        let (newest, paged) = RecentChanges::load(disk)?;
        let changes = RecentChanges { steps: paged.into_iter().chain(newest.steps).collect(), ..newest };
        if me.role == Role::Shelter {
            return Some(Self { changes, followed: None, never_released: None });
        }
        let (outbox, cache) = (Outbox::open(disk, &HighWaterMarks::default()), Cache::open(disk, me.device));
        let (written, history) = (&outbox.write_cursor.written, History::open(disk, None));
        let blind: BTreeSet<_> = cache.blind().filter(|&id| written.has(id)).collect();
        let has_gaps = !blind.is_empty() || disk.get(Table::State, HAS_RELEASED).is_some();
        // A release notes its record as one that was shown and not kept.
        let was_followed =
            |id: &RecordId| written.has(*id) && !blind.contains(id) && !history.may_have_shown(disk, *id);
        let records = cache.records().chain(outbox.writes().map(|own| own.record));
        let never_released = has_gaps.then(|| records.filter(was_followed).collect());
        Some(Self { changes, followed: Some(written.clone()), never_released })
    }

    pub fn open(disk: &dyn Disk) -> Option<Self> {
        let saved = disk.load(Table::Retries, LAST_CHANGES)?;
        Some(Self { never_released: disk.load(Table::Retries, NEVER_RELEASED), ..saved })
    }

    pub fn save(&self, disk: &mut dyn Disk) {
        disk.save(Table::Retries, LAST_CHANGES, self);
        match &self.never_released {
            Some(records) => disk.save(Table::Retries, NEVER_RELEASED, records),
            None => disk.delete(Table::Retries, NEVER_RELEASED),
        }
    }

    pub fn delete(disk: &mut dyn Disk) {
        disk.delete(Table::Retries, LAST_CHANGES);
        disk.delete(Table::Retries, NEVER_RELEASED);
    }

    /// A frontier that implies every edit of the record that the device can have shown or depended on, apart from its own.
    /// With `only_amounts`, it implies only those that add an amount. It need not imply the record's create.
    pub fn frontier_for(&self, record: RecordId, only_amounts: bool) -> Option<&VersionVector> {
        if self.followed.as_ref().is_some_and(|followed| !followed.has(record))
            || self.never_released.as_ref().is_some_and(|records| !records.contains(&record))
        {
            return None;
        }
        let counts = |&(id, adds): &(RecordId, bool)| id == record && (adds || !only_amounts);
        let last = self.changes.steps.iter().rfind(|step| step.records.iter().any(counts));
        last.map(|step| &step.frontier).or(self.changes.base.as_ref())
    }
}
