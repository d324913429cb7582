//! Finding some records' updates in a long stretch of the log, a few segments at a time.
//!
//! A [`Sieve`] only does the decoding ahead of time. Its owner then asks [`Log::missed`] or the like as usual, so the answer is
//! right whatever has happened to the log between the steps.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_context::meter::{self, Work};
use floodline_context::version::{HighWaterMarks, Position, Span, VersionVector};
use floodline_context::workers::{Job, Workers};
use floodline_disk::{Disk, Table};
use floodline_record::{DeviceId, RecordId, Update};

use super::since::{Sought, Touched};
use super::{Item, Log, Offset, Segment};

/// A step does about this many microseconds' work, or decodes one segment if that is more and no worker will.
const STEP: u64 = 20_000;

impl Item {
    /// About how many microseconds it takes to decode. A loose entry counts for nothing, since sealing keeps them few.
    pub(super) fn decoding_time(&self) -> u64 {
        if self.sealed { 4 * u64::from(self.span.last - self.span.first + 1) + u64::from(self.bytes) } else { 0 }
    }
}

/// Some of a segment's updates, each with its number there and its position in its camp's stream.
pub(super) type Kept = Vec<(u32, Position, Arc<Update>)>;

/// An item's span and size. Its offset can pass to another item.
type Which = (Span, u32);
/// Nothing if the segment does not decode.
type Outcome = Option<(Touched, Kept)>;

/// Which updates a sieve keeps.
struct Mesh {
    edited: BTreeSet<RecordId>,
    created: BTreeSet<RecordId>,
    /// It also keeps the updates to the records that these devices create while it is at work, which are beyond `heads`.
    creators: BTreeSet<DeviceId>,
    heads: HighWaterMarks,
}

impl Mesh {
    fn is_new(&self, record: RecordId) -> bool {
        self.creators.contains(&record.writer.device) && !self.heads.has(record)
    }

    fn sift(&self, segment: &Segment) -> Kept {
        meter::count(Work::Item, segment.updates.len());
        let all = (segment.span.first..=segment.span.last).zip(segment.camp_positions()).zip(&segment.updates);
        let kept = all.filter(|(_, update)| {
            let records = if update.is_create() { &self.created } else { &self.edited };
            records.contains(&update.record()) || self.is_new(update.record())
        });
        kept.map(|((n, position), update)| (n, position, update.clone())).collect()
    }
}

/// What a sieve has kept.
pub struct Sifted {
    mesh: Arc<Mesh>,
    segments: BTreeMap<Offset, (Which, Kept)>,
}

impl Sifted {
    pub(super) fn serves(&self, log: &Log, Sought { records, had, .. }: Sought) -> bool {
        let Mesh { edited, created, .. } = &*self.mesh;
        meter::count(Work::Item, records.len());
        records.iter().all(|&it| {
            (edited.contains(&it) && (had.has(it) || created.contains(&it)))
                || (self.mesh.is_new(it) && !log.is_early(it))
        })
    }

    pub(super) fn get(&self, offset: Offset, item: &Item) -> Option<&Kept> {
        self.segments.get(&offset).filter(|(which, _)| *which == (item.span, item.bytes)).map(|(_, kept)| kept)
    }
}

pub struct Sieve {
    sifted: Sifted,
    /// The fingerprints of the records whose creates and whose edits it keeps.
    wanted: Touched,
    /// What every reader has, and what the log had when the sieve was made.
    cut: VersionVector,
    at_first: VersionVector,
    next: Offset,
    job: Option<(Which, Job<Outcome>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sifting {
    Unfinished,
    /// A worker has a segment, and the host will give the replica a turn when it is done.
    Waiting,
    Finished,
}

impl Log {
    fn unsifted<'a>(&'a self, sought: Sought<'a>) -> impl Iterator<Item = &'a Item> {
        let sifted = self.sifted().filter(|sifted| sifted.serves(self, sought));
        let is_unsifted = move |at, item: &Item| sifted.as_ref().is_none_or(|sifted| sifted.get(at, item).is_none());
        self.items_from(0)
            .filter(move |&(at, it)| !sought.cut.has(it.span) && is_unsifted(at, it))
            .map(|(_, item)| item)
    }

    /// About how many steps a sieve would take. With none, what is sought may be asked for at once.
    pub fn steps_to_sift(&self, sought: Sought) -> u64 {
        if sought.records.is_empty() { 0 } else { self.unsifted(sought).map(Item::decoding_time).sum::<u64>() / STEP }
    }

    /// One sieve for all these readers. It will also serve for the records that the `creators` make meanwhile.
    pub fn sieve(&self, readers: &[Sought], creators: BTreeSet<DeviceId>) -> Sieve {
        let edited = BTreeSet::from_iter(readers.iter().flat_map(|it| it.records).copied());
        let created = readers.iter().flat_map(|it| it.records.iter().copied().filter(|&record| !it.had.has(record)));
        let mesh = Mesh { edited, created: created.collect(), creators, heads: self.heads().clone() };
        meter::count(Work::Item, mesh.edited.len());
        let least = |stream| readers.iter().map(|it| it.cut.get(stream)).min().filter(|&n| n > 0);
        Sieve {
            wanted: Touched::of(mesh.created.iter().copied(), mesh.edited.iter().copied()),
            sifted: Sifted { mesh: Arc::new(mesh), segments: BTreeMap::new() },
            cut: self.vector.iter().filter_map(|(stream, _)| Some((stream, least(stream)?))).collect(),
            at_first: self.vector.clone(),
            next: 0,
            job: None,
        }
    }

    /// Takes one step. It finishes at the log's end, however far that has moved.
    pub fn sift(&self, disk: &dyn Disk, sieve: &mut Sieve, workers: &Workers) -> Sifting {
        let mut spent = 0;
        if let Some((which, job)) = sieve.job.take() {
            match job.finish() {
                Ok(outcome) => self.keep_sifted(sieve, which, outcome),
                Err(job) => {
                    sieve.job = Some((which, job));
                    return Sifting::Waiting;
                }
            }
        }
        for (offset, item) in self.items_from(sieve.next) {
            if !item.sealed || sieve.cut.has(item.span) {
                continue;
            }
            let (which, time) = ((item.span, item.bytes), item.decoding_time());
            sieve.next = offset;
            let (is_untouched, comparing) = match self.touched.borrow().get(&offset) {
                Some(touched) if sieve.at_first.has(item.span) => {
                    (!touched.meets(&sieve.wanted), touched.len() as u64 / 16)
                }
                _ => (false, 0),
            };
            if spent > 0 && spent + comparing + if is_untouched { 0 } else { time } > STEP {
                return Sifting::Unfinished;
            }
            if is_untouched {
                sieve.sifted.segments.insert(offset, (which, Kept::new()));
                spent += 1 + comparing;
            } else if time > STEP && workers.are_available() {
                let (bytes, checks) = (disk.get(Table::Segments, &offset.to_be_bytes()), self.checks.clone());
                let mesh = sieve.sifted.mesh.clone();
                let job = workers.start_long(move || {
                    let bytes = bytes?;
                    let segment = Segment::recall(&bytes, &checks).or_else(|| Segment::reopen(&bytes).map(Arc::new))?;
                    Some((Touched::by(&segment), mesh.sift(&segment)))
                });
                sieve.job = Some((which, job));
                return Sifting::Unfinished;
            } else {
                let outcome = self.contents(disk, offset).map(|it| (Touched::by(&it), sieve.sifted.mesh.sift(&it)));
                self.close_segment();
                self.keep_sifted(sieve, which, outcome);
                spent += time;
            }
        }
        Sifting::Finished
    }

    /// A segment that does not decode has nothing in it, as in any other reading of the log.
    fn keep_sifted(&self, sieve: &mut Sieve, which: Which, outcome: Outcome) {
        let (offset, (touched, kept)) = (sieve.next, outcome.unzip());
        if let Some(touched) =
            touched.filter(|_| self.items.get(&offset).is_some_and(|it| (it.span, it.bytes) == which))
        {
            self.note_touched(offset, || touched);
        }
        sieve.sifted.segments.insert(offset, (which, kept.unwrap_or_default()));
        sieve.next += 1;
    }

    /// Until the result is dropped, readings of the log for the sieve's records decode nothing that it has sifted.
    #[must_use]
    pub fn rely_on(&self, sieve: Sieve) -> Arc<Sifted> {
        let sifted = Arc::new(sieve.sifted);
        self.sifted.replace(Arc::downgrade(&sifted));
        sifted
    }

    pub(super) fn sifted(&self) -> Option<Arc<Sifted>> {
        self.sifted.borrow().upgrade()
    }
}
