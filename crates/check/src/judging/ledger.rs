//! Every acknowledged write of a run, arranged by writer and by record.

use std::collections::BTreeMap;
use std::time::Duration;

use floodline_api::{DeviceId, RecordId, UpdateId};
use floodline_record::Writer;
use floodline_replica::audit::CopyKind;
use foldhash::{HashMap, HashSet};

use crate::history::{Change, Fate, History, Part, What, Write, index};
use crate::recording::reduce::mark_of_write;

/// A write's place in [`Ledger::entries`].
pub type WriteNo = usize;

/// How long before the start the first records may have been written.
const STAGING_SECONDS: i64 = 60 * 86_400;
/// What a copy of a record may keep with a value, such as its writer and its time.
const BYTES_A_VALUE: u64 = 48;
/// A longer value is in a body, which a copy need not have.
const LONGEST_SHORT_VALUE: u64 = 1024;

#[derive(Clone, Copy)]
pub struct Entry<'h> {
    pub write: &'h Write,
    pub device: DeviceId,
    /// When it was acknowledged, and by which event.
    pub at: Duration,
    pub event: usize,
    /// Its writer's number, and its place among that writer's writes, from 1.
    pub writer: usize,
    pub place: u32,
    /// Its place among its record's writes.
    pub slot: usize,
    /// Its share of a version's digest.
    pub digest: u32,
    /// The least and the most that its device's clock can have read.
    pub clock: (i64, i64),
    pub camp: Option<&'h str>,
    /// A number for `camp`, from 0.
    pub camp_number: usize,
    /// When its client sent it. Zero for a record that existed when the run began.
    pub asked: Duration,
    /// At the end, no surviving disk has even its summary.
    pub perished: bool,
}

/// What one write did to one field.
pub struct Touch {
    pub slot: usize,
    pub change: Change,
    /// The slots of the writes that say they took its place.
    pub replaced_by: Vec<usize>,
}

/// The part of an entry that every view of its record is held against.
#[derive(Clone, Copy)]
pub struct Author {
    pub device: DeviceId,
    pub writer: u32,
    pub place: u32,
}

impl Entry<'_> {
    pub fn author(&self) -> Author {
        Author { device: self.device, writer: self.writer as u32, place: self.place }
    }
}

#[derive(Default)]
pub struct Chronicle<'h> {
    /// In the order in which they were acknowledged.
    pub writes: Vec<WriteNo>,
    /// Copies for the same writes, side by side in memory, because a busy record's thousands are read at every view.
    pub authors: Vec<Author>,
    entries: Vec<Entry<'h>>,
    pub fields: BTreeMap<&'h str, Vec<Touch>>,
    /// A write to it was made but never answered, so not all of its updates are known.
    pub uncertain: bool,
    /// The most that a copy of it can take.
    bytes: u64,
}

#[derive(Default)]
pub struct Ledger<'h> {
    pub entries: Vec<Entry<'h>>,
    pub by_id: HashMap<UpdateId, WriteNo>,
    pub by_writer: Vec<Vec<WriteNo>>,
    pub records: HashMap<RecordId, Chronicle<'h>>,
    /// The writes that bring each name, with the field.
    pub by_name: HashMap<u64, Vec<(WriteNo, &'h str)>>,
    /// How many camp numbers there are.
    pub camps: usize,
    /// The updates that were made for requests which were never answered.
    pub interrupted: HashSet<UpdateId>,
}

impl<'h> Ledger<'h> {
    pub fn new(history: &'h History) -> Self {
        let mut ledger = Self::default();
        let mut writers = HashMap::<Writer, usize>::default();
        let mut camp_numbers = HashMap::default();
        let mut skews = vec![0; history.devices.len()];
        let mut camps: Vec<_> = history.devices.iter().map(|device| device.camp.as_deref()).collect();
        for (number, event) in history.events.iter().enumerate() {
            let device = index(event.device);
            match &event.what {
                What::Befell(Fate::Skew(seconds)) => skews[device] = *seconds,
                What::Befell(Fate::Moved(camp)) => camps[device] = camp.as_deref(),
                What::Wrote(write) if !ledger.by_id.contains_key(&write.id) => {
                    let next = writers.len();
                    let writer = *writers.entry(write.id.writer).or_insert(next);
                    ledger.by_writer.resize(writers.len(), Vec::new());
                    let camp_number = *camp_numbers.entry(camps[device]).or_insert(ledger.camps);
                    ledger.camps = camp_numbers.len();
                    let clock = |at: Duration| history.start + at.as_secs() as i64 + skews[device];
                    ledger.add(Entry {
                        write,
                        device: event.device,
                        at: event.at,
                        event: number,
                        writer,
                        place: ledger.by_writer[writer].len() as u32 + 1,
                        slot: ledger.records.get(&write.record).map_or(0, |record| record.writes.len()),
                        digest: digest(write.id),
                        clock: (write.asked.map_or(history.start - STAGING_SECONDS, clock), clock(event.at)),
                        camp: camps[device],
                        camp_number,
                        asked: write.asked.unwrap_or_default(),
                        perished: true,
                    });
                }
                _ => {}
            }
        }
        ledger.find_survivors(history);
        ledger.find_interruptions(history);
        ledger
    }

    fn add(&mut self, entry: Entry<'h>) {
        let (number, write) = (self.entries.len(), entry.write);
        let record = self.records.entry(write.record).or_default();
        for (field, change) in &write.changes {
            let touches = record.fields.entry(field).or_default();
            if !matches!(change, Change::Add(_)) && !write.replaced.is_empty() {
                let replaced = |touch: &&mut Touch| {
                    let id = self.entries[record.writes[touch.slot]].write.id;
                    write.replaced.contains(&id) && !write.spared.iter().any(|it| it.0 == *field && it.1 == id)
                };
                touches.iter_mut().filter(replaced).for_each(|touch| touch.replaced_by.push(entry.slot));
            }
            touches.push(Touch { slot: entry.slot, change: *change, replaced_by: Vec::new() });
            if let Change::Set(_, Some(name)) = change {
                self.by_name.entry(*name).or_default().push((number, field));
            }
        }
        let names = write.changes.iter().map(|(field, _)| field.len() as u64 + BYTES_A_VALUE).sum::<u64>();
        record.bytes +=
            2 * BYTES_A_VALUE + names + u64::from(write.bytes).min(write.changes.len() as u64 * LONGEST_SHORT_VALUE);
        record.writes.push(number);
        record.authors.push(entry.author());
        record.entries.push(entry);
        self.by_id.insert(write.id, number);
        self.by_writer[entry.writer].push(number);
        self.entries.push(entry);
    }

    fn find_survivors(&mut self, history: &History) {
        let mut disks = vec![HashMap::<u32, i32>::default(); history.devices.len()];
        for event in &history.events {
            let disk = &mut disks[index(event.device)];
            match &event.what {
                What::Befell(Fate::DiskLost | Fate::Salvaged | Fate::Destroyed) => disk.clear(),
                What::Disk { gained, dropped, .. }
                | What::Carried { kind: CopyKind::SecondCopy | CopyKind::WriteInTransit, gained, dropped } => {
                    gained.iter().for_each(|row| *disk.entry(*row).or_default() += 1);
                    dropped.iter().for_each(|row| *disk.entry(*row).or_default() -= 1);
                }
                _ => {}
            }
        }
        let rows: HashSet<_> = disks.iter().flatten().filter(|(_, copies)| **copies > 0).map(|(row, _)| *row).collect();
        for piece in rows.into_iter().flat_map(|row| &history.rows[row as usize]) {
            if let Some(&number) = self.by_id.get(&piece.id).filter(|_| piece.part != Part::Body) {
                self.entries[number].perished = false;
            }
        }
    }

    /// An unanswered write matters only if it left a trace on some disk. It accounts for one update by its own device,
    /// which must have what was sent. If a part of that update was never seen on a disk, any request will do.
    fn find_interruptions(&mut self, history: &History) {
        let mut unknown = BTreeMap::<UpdateId, [Option<u64>; 2]>::new();
        for piece in history.rows.iter().flatten().filter(|piece| !self.by_id.contains_key(&piece.id)) {
            let [summary, body] = unknown.entry(piece.id).or_default();
            match piece.part {
                Part::Whole => (*summary, *body) = (Some(piece.mark), Some(0)),
                Part::Summary => *summary = Some(piece.mark),
                Part::Body => *body = Some(piece.mark),
            }
        }
        let whole =
            |(id, [summary, body]): (_, [Option<u64>; 2])| (id, summary.zip(body).map(|(a, b)| a.wrapping_add(b)));
        let mut unknown = Vec::from_iter(unknown.into_iter().map(whole));
        unknown.sort_by_key(|(_, mark)| mark.is_none());
        let mut requests = Vec::from_iter(history.events.iter().filter_map(|event| match &event.what {
            What::Unanswered(write) => Some((event.device, &**write)),
            _ => None,
        }));
        for (id, mark) in unknown {
            let record = |write: &Write| if write.kind.is_some() { id } else { write.record };
            let fits = |&(device, write): &(DeviceId, &Write)| {
                device == id.writer.device && mark.is_none_or(|it| it == mark_of_write(record(write), &write.changes))
            };
            for (_, write) in requests.iter().copied().filter(fits) {
                self.records.entry(record(write)).or_default().uncertain = true;
            }
            if let Some(at) = requests.iter().position(fits) {
                requests.remove(at);
                self.interrupted.insert(id);
            }
        }
    }

    /// The most that copies of a record, what it is about, and so on, can take.
    pub fn bytes_with_subjects(&self, record: RecordId) -> u64 {
        let trail = std::iter::successors(Some(record), |id| self.entries[*self.by_id.get(id)?].write.about);
        trail.filter_map(|id| self.records.get(&id)).take(self.records.len()).map(|record| record.bytes).sum()
    }

    pub fn entries_of<'a>(
        &'a self,
        record: &'a Chronicle<'h>,
    ) -> impl DoubleEndedIterator<Item = (WriteNo, &'a Entry<'h>)> {
        record.writes.iter().copied().zip(&record.entries)
    }
}

/// As `VersionView::digest` documents it.
pub(crate) fn digest(id: UpdateId) -> u32 {
    let words = [id.writer.device.0, id.writer.incarnation, id.seq].map(u32::to_be_bytes);
    let [a, b, c, d, ..] = *blake3::hash(words.as_flattened()).as_bytes();
    u32::from_le_bytes([a, b, c, d])
}
