//! Sealing loose entries in steps, between which the device serves its clients.
//!
//! A seal is fixed when it is asked for: it takes the entries up to one vector, and cuts them into the same segments however
//! long it waits. Its entries are loaded, coded by a worker if there is one, and stored a segment at a time. Until then they
//! stay loose, so a restart only costs the work.

use std::collections::{BTreeSet, VecDeque};

use floodline_disk::Table;
use floodline_fleet::Role;
use floodline_record::UpdateId;

use crate::bodies::{BodyStore, Bundle, remains};
use crate::context::Context;
use crate::log::indexed::IndexedLog;
use crate::log::write_proofs::Pasts;
use crate::log::{Cutting, Entry, Offset};
use crate::membership::Membership;
use crate::storage::rows::{Rows, encode};
use crate::sync::Exchanges;
use crate::timers::Timer;
use crate::version::{Position, VersionVector};
use crate::workers::{Job, Pace};

/// This much is sealed at once. That takes about ten milliseconds, and frees room that a small disk cannot wait for.
const QUICK: Size = Size { loose_bytes: 128 << 10, coded_bytes: 64 << 10 };
/// A contact is kept waiting for about one ordinary seal at most.
const MOST_BEFORE_A_CONTACT: Size = Size { loose_bytes: 3 << 20, coded_bytes: 1280 << 10 };
const ENTRIES_LOADED_A_STEP: usize = 512;
/// If entries come faster than they are sealed, they are held up once they take this part of the disk.
const SHARE_OF_DISK: u64 = 8;

struct Size {
    loose_bytes: u64,
    /// See [`bytes_to_code`].
    coded_bytes: usize,
}

pub(crate) struct Parts<'a> {
    pub cx: &'a mut Context,
    pub role: Role,
    pub membership: &'a Membership,
    pub log: &'a mut IndexedLog,
    pub body_store: &'a mut BodyStore,
    pub pasts: &'a mut Pasts,
    pub exchanges: &'a mut Exchanges,
}

macro_rules! parts {
    ($replica:expr) => {
        &mut $crate::camp::sealer::Parts {
            cx: &mut $replica.cx,
            role: $replica.me.role,
            membership: &$replica.membership,
            log: &mut $replica.log,
            body_store: &mut $replica.body_store,
            pasts: &mut $replica.pasts,
            exchanges: &mut $replica.exchanges,
        }
    };
}
pub(crate) use parts;

#[derive(Default)]
pub(crate) struct Sealer {
    /// The oldest is under way.
    seals: VecDeque<Seal>,
    /// All that they take, and the size of its loose entries.
    through: VersionVector,
    bytes: u64,
    /// What has been sealed later than it was asked for, since `take_late`.
    late: VersionVector,
    pace: Pace,
}

struct Seal {
    through: VersionVector,
    /// Of the entries that have been loaded, and are in no stored segment yet.
    coded_bytes: usize,
    is_awaited: bool,
    is_late: bool,
    stage: Stage,
}

enum Stage {
    Queued,
    /// The offsets that are left, of one stream after another.
    Loading(VecDeque<Offset>, Lot),
    Coding(Lot),
    WithWorker(Job<Lot>),
}

/// A seal's entries, on their way to being segments. It needs nothing of the device.
#[derive(Default)]
struct Lot {
    /// For each stream, the entries that are in no segment yet.
    uncoded: VecDeque<Vec<Entry>>,
    travelling_alone: BTreeSet<UpdateId>,
    cutting: Option<Cutting>,
    coded: VecDeque<Coded>,
}

struct Coded {
    entries: Vec<Entry>,
    segment: Vec<u8>,
    bundles: Vec<Bundle>,
}

/// About how many bytes go through the coder for an entry. Finding where a segment of bulky ones ends takes several trials.
fn bytes_to_code(entry: &Entry) -> usize {
    let bytes = encode(&entry.write.update).len();
    if bytes > 512 { 5 * bytes } else { bytes }
}

impl Lot {
    fn add(&mut self, membership: &Membership, entry: Entry) {
        let update = &entry.write.update;
        // The text of an edit to another district's record goes there with its proof, and without its segment.
        let district = |id: UpdateId| membership.first_district(id.writer.device);
        self.travelling_alone.extend((district(update.id) != district(update.record())).then_some(update.id));
        match self.uncoded.back_mut().filter(|entries| entries[0].position.stream == entry.position.stream) {
            Some(entries) => entries.push(entry),
            None => self.uncoded.push_back(vec![entry]),
        }
    }

    /// Codes about one segment's worth.
    fn code_some(&mut self) {
        let Some(uncoded) = self.uncoded.front_mut() else { return };
        let Some((count, segment)) = self.cutting.get_or_insert_with(|| Cutting::new(uncoded)).step(uncoded) else {
            return;
        };
        let entries = Vec::from_iter(uncoded.drain(..count));
        let bundles = Bundle::wrap_entries_apart(&entries, |update| self.travelling_alone.contains(&update.id));
        self.coded.push_back(Coded { entries, segment, bundles });
        self.cutting = None;
        self.uncoded.pop_front_if(|uncoded| uncoded.is_empty());
    }

    fn code_all(mut self) -> Self {
        while !self.uncoded.is_empty() {
            self.code_some();
        }
        self
    }
}

impl Parts<'_> {
    /// Returns whether its entries were all still loose.
    fn store(&mut self, Coded { entries, segment, bundles }: Coded) -> bool {
        let disk = &mut *self.cx.disk;
        if !self.log.store_sealed(disk, &entries, &segment) {
            return false;
        }
        self.body_store.store_native(disk, &bundles, self.cx.now);
        self.pasts.keep(disk, &entries);
        self.exchanges.rewind_feeds();
        remains::review_remains_soon(self.cx, self.role);
        self.exchanges.invalidate_offers();
        if self.exchanges.has_contact() {
            self.cx.timers.set(Timer::PublishHoldings, self.cx.now);
        }
        true
    }
}

impl Sealer {
    /// Seals the loose entries up to `through`: at once if they are few, and otherwise over the next polls.
    pub fn seal(&mut self, parts: &mut Parts, through: &VersionVector) {
        let before = self.bytes;
        self.through.merge(through);
        self.bytes = parts.log.loose_bytes_within(&self.through);
        if self.bytes > before {
            self.seals.push_back(Seal {
                through: through.clone(),
                coded_bytes: 0,
                is_awaited: false,
                is_late: false,
                stage: Stage::Queued,
            });
        }
        if self.bytes > parts.cx.disk.capacity() / SHARE_OF_DISK {
            self.finish(parts);
        }
        self.finish_if_within(parts, QUICK);
    }

    /// Finishes every seal, however long that takes.
    pub fn finish(&mut self, parts: &mut Parts) {
        while !self.seals.is_empty() {
            self.step(parts, true);
        }
    }

    /// A contact begins, which may be short, and whose plan goes by what is sealed. So an ordinary seal is finished now.
    pub fn hurry(&mut self, parts: &mut Parts) {
        self.finish_if_within(parts, MOST_BEFORE_A_CONTACT);
        self.seals.back_mut().into_iter().for_each(|seal| seal.is_awaited = true);
    }

    fn finish_if_within(&mut self, parts: &mut Parts, most: Size) {
        while self.bytes <= most.loose_bytes && self.seals.front().is_some_and(|it| it.coded_bytes <= most.coded_bytes)
        {
            self.step(parts, true);
        }
        if self.seals.is_empty() {
            (self.through, self.bytes) = Default::default();
        }
    }

    /// The bytes of loose entries that no seal has been asked for.
    pub fn unclaimed_bytes(&self, cx: &Context) -> u64 {
        cx.disk.bytes(Table::Loose).saturating_sub(self.bytes)
    }

    /// Whether some of what this device had when a contact began is not sealed yet, and so has not been sent.
    pub fn keeps_a_contact_waiting(&self) -> bool {
        self.seals.iter().any(|seal| seal.is_awaited)
    }

    pub fn take_late(&mut self) -> VersionVector {
        std::mem::take(&mut self.late)
    }

    /// Takes a step, if one is due.
    pub fn go_on(&mut self, parts: &mut Parts) {
        if !self.seals.is_empty() && self.pace.is_due(parts.cx) {
            self.seals.iter_mut().for_each(|seal| seal.is_late = true);
            if self.step(parts, false) {
                self.pace.note_step(parts.cx);
            }
        }
    }

    /// Returns false if it has to wait for a worker, which it does itself if it `is_urgent`.
    fn step(&mut self, parts: &mut Parts, is_urgent: bool) -> bool {
        let Some(seal) = self.seals.front_mut() else { return true };
        let _part = crate::meter::part(&Timer::Seal);
        let next = match std::mem::replace(&mut seal.stage, Stage::Queued) {
            Stage::Queued => {
                let ends = parts
                    .log
                    .loose_streams()
                    .into_iter()
                    .map(|stream| Position { stream, n: seal.through.get(stream) });
                Some(Stage::Loading(ends.flat_map(|end| parts.log.loose_offsets(end)).collect(), Lot::default()))
            }
            Stage::Loading(mut offsets, mut lot) => {
                let some = offsets.drain(..offsets.len().min(ENTRIES_LOADED_A_STEP));
                // A row that is missing is damaged, and the next commit will fail.
                let entries = some.map(|offset| parts.cx.disk.load(Table::Loose, &offset.to_be_bytes()));
                entries.collect::<Option<Vec<Entry>>>().map(|entries| {
                    seal.coded_bytes += entries.iter().map(bytes_to_code).sum::<usize>();
                    entries.into_iter().for_each(|entry| lot.add(parts.membership, entry));
                    if offsets.is_empty() { Stage::Coding(lot) } else { Stage::Loading(offsets, lot) }
                })
            }
            Stage::Coding(mut lot) => match lot.coded.pop_front() {
                Some(coded) => {
                    seal.coded_bytes -= coded.entries.iter().map(bytes_to_code).sum::<usize>();
                    let is_stored = parts.store(coded);
                    self.bytes = parts.log.loose_bytes_within(&self.through);
                    (is_stored && !(lot.coded.is_empty() && lot.uncoded.is_empty())).then_some(Stage::Coding(lot))
                }
                None if lot.uncoded.is_empty() => None,
                None if parts.cx.workers.are_available() && !is_urgent => {
                    Some(Stage::WithWorker(parts.cx.workers.start_long(|| lot.code_all())))
                }
                None => {
                    lot.code_some();
                    Some(Stage::Coding(lot))
                }
            },
            Stage::WithWorker(job) if is_urgent => Some(Stage::Coding(job.wait())),
            Stage::WithWorker(job) => match job.finish() {
                Ok(lot) => Some(Stage::Coding(lot)),
                Err(job) => {
                    seal.stage = Stage::WithWorker(job);
                    return false;
                }
            },
        };
        match next {
            Some(stage) => seal.stage = stage,
            None => self.seals.pop_front().filter(|it| it.is_late).iter().for_each(|it| self.late.merge(&it.through)),
        }
        if self.seals.is_empty() {
            (self.through, self.bytes) = Default::default();
        }
        true
    }
}
