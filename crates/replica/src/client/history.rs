//! A device's causal history: all that it has shown, and so all that its next write depends on.
//!
//! [`History`] answers questions about it. A [`Recorder`] is the only way to add to it, and saves each change in the
//! commit that also releases the reply which showed it.

use floodline_disk::Disk;
use floodline_record::{Record, RecordId, UpdateId, Writer};

use super::counts::Counts;
use super::seen::MAX_WRITERS;
use super::shown::{Known, Shown};
use super::sights::{Moment, Sights};
use super::{Loss, Seen};
use crate::Millis;
use crate::log::Log;
use crate::member::{Cache, Outbox, Pinning};
use crate::version::{HighWaterMarks, VersionVector};

/// A cache names this many writers, if its disk has this much for each, so that its next write waits only for what it showed.
const MAX_LONG_WRITERS: u64 = 4096;
const DISK_A_WRITER: u64 = 8 << 10;

pub(crate) struct History {
    sights: Sights,
    shown: Shown,
}

/// What a device is showing from.
pub(crate) struct Viewpoint<'a> {
    /// The frontier of its view, which stands for any past that cannot be named by ids.
    pub frontier: VersionVector,
    /// Its own writes, which its last one implies.
    pub written: &'a HighWaterMarks,
    /// A shelter has none.
    pub cache: Option<&'a Cache>,
    /// Its log, if that has all of the view.
    pub log: Option<&'a Log>,
    /// Nothing while it is read-only: a moment that the disk never heard of would later pass for one of a lost disk.
    pub run: Option<Writer>,
    pub now: Millis,
}

pub(crate) struct Recorder<'a> {
    sights: &'a mut Sights,
    shown: &'a mut Shown,
    disk: &'a mut dyn Disk,
    from: Viewpoint<'a>,
}

impl History {
    pub fn open(disk: &dyn Disk, shelters_log: Option<&Log>) -> Self {
        Self { sights: Sights::open(disk, shelters_log), shown: Shown::open(disk) }
    }

    /// What the device has shown is no longer known.
    pub fn void(disk: &mut dyn Disk) {
        Sights::void(disk);
    }

    /// Stores `bytes` in the history's own row, so that they are lost or out of date only if the history is.
    pub fn attach(disk: &mut dyn Disk, bytes: &[u8]) {
        Sights::attach(disk, bytes);
    }

    /// What was attached since the history last changed.
    pub fn attachment(disk: &dyn Disk) -> Option<Vec<u8>> {
        Sights::attachment(disk)
    }

    pub fn recorder<'a>(&'a mut self, disk: &'a mut dyn Disk, from: Viewpoint<'a>) -> Recorder<'a> {
        Recorder { sights: &mut self.sights, shown: &mut self.shown, disk, from }
    }

    /// What it has shown since its last write.
    pub fn seen(&self) -> &Seen {
        self.sights.seen()
    }

    /// All that the device has shown or written, or cannot go back on.
    pub fn whole_past(&self, outbox: &Outbox, cache: &Cache, loss: &Loss) -> Seen {
        if loss.is_accepted() {
            return loss.surviving(&cache.cut.vector);
        }
        let mut past = self.seen().clone();
        outbox.pasts().for_each(|more| past.merge(more));
        past.updates.merge(&cache.cut.heads.beyond(&outbox.write_cursor.written));
        outbox.write_cursor.last.into_iter().for_each(|id| past.updates.add(id));
        past.merge(self.sights.pinned());
        past
    }

    pub fn moment(&self) -> Option<Moment> {
        self.sights.moment()
    }

    /// Whether this disk has all that was shown by that moment.
    pub fn has_lived_through(&self, disk: &dyn Disk, moment: Moment) -> bool {
        self.sights.includes(disk, moment)
    }

    /// How many records it has shown without keeping them.
    pub fn records_shown(&self) -> u32 {
        self.shown.count()
    }

    /// Whether this disk or an earlier one may have shown the record without keeping it.
    pub fn may_have_shown(&self, disk: &dyn Disk, id: RecordId) -> bool {
        self.shown.may_have(disk, id)
    }

    /// Whether it has certainly shown the record without keeping it.
    pub fn remembers_showing(&self, disk: &dyn Disk, id: RecordId) -> bool {
        Shown::remembers(disk, id)
    }

    /// Whether a disk that the device has lost may have shown the record.
    pub fn may_have_lost(&self, disk: &dyn Disk, id: RecordId) -> bool {
        self.shown.may_have_lost(disk, id)
    }

    /// Whether copies of the records that a lost disk may have shown are still worth waiting for.
    pub fn is_in_doubt(&self, now: Millis) -> bool {
        self.shown.is_in_doubt(now)
    }

    /// Whether it is waiting for a copy of this record, which only a lost disk can have shown.
    pub fn awaits_copy(&self, disk: &dyn Disk, cache: &Cache, id: RecordId, now: Millis) -> bool {
        self.is_in_doubt(now) && cache.pinning(id) == Some(Pinning::Blind) && self.shown.has_forgotten(disk, id)
    }

    /// Whether that query asked a hub which records it knew of.
    pub fn has_asked(&self, query: u64) -> bool {
        self.shown.has_asked(query)
    }

    /// The room that [`Recorder::save_long_past`] would take, if it is due. It is done once in each commit.
    pub fn long_past_due(&self) -> Option<u64> {
        self.sights.long_row_due()
    }
}

impl Recorder<'_> {
    /// The next write will depend on `base` and on these updates, or if they cannot be named, on the whole view.
    pub fn note_past(&mut self, base: &VersionVector, updates: Option<impl IntoIterator<Item = UpdateId>>) {
        let mut seen = self.sights.seen().clone();
        seen.base.merge(base);
        let seen = self.extended(seen, updates, self.most_writers());
        if seen != *self.sights.seen() {
            self.replace(seen);
        }
    }

    pub fn note_updates(&mut self, updates: Option<impl IntoIterator<Item = UpdateId>>) {
        self.note_past(&VersionVector::default(), updates);
    }

    pub fn note_version(&mut self, id: RecordId, record: &Record) {
        self.note_versions([(id, record)]);
    }

    /// As `note_version` for each in turn, but the past is saved only once.
    pub fn note_versions<'r>(&mut self, records: impl IntoIterator<Item = (RecordId, &'r Record)>) {
        let mut has_grown = false;
        for (id, record) in records {
            let updates = self.newest_in(record).map(|newest| newest.chain(record.founder(id)));
            let seen = self.extended(self.sights.seen().clone(), updates, self.most_writers());
            if seen != *self.sights.seen() {
                self.sights.advance(self.disk, seen, self.from.run);
                has_grown = true;
            }
        }
        if has_grown {
            self.sights.save(self.disk, &self.from.frontier);
        }
    }

    /// How many writers' updates the past may name.
    fn most_writers(&self) -> usize {
        MAX_WRITERS
            .max(self.from.cache.map_or(0, |_| (self.disk.capacity() / DISK_A_WRITER).min(MAX_LONG_WRITERS)) as usize)
    }

    /// It has shown this record, and may not keep it.
    pub fn note_unkept(&mut self, id: RecordId) {
        self.shown.add(self.disk, id);
    }

    /// Returns what a new write depends on. From now on that write implies it.
    pub fn take_for_write(&mut self) -> Seen {
        self.replace(Seen::default())
    }

    /// The cache's copy of this record may never go back from where it is now.
    pub fn pin(&mut self, id: RecordId) {
        let record = self.cached(id);
        self.sights.pin(self.extended(self.sights.pinned().clone(), self.newest_in(&record), MAX_WRITERS));
        self.count_a_moment();
    }

    /// Whatever it has shown that is not in its view now, nothing depends on any more.
    pub fn rest_on_view(&mut self) {
        self.sights.pin(Seen::default());
        Counts::forget(self.disk);
        self.replace(Seen::everything_in(&self.from.frontier));
    }

    /// For a disk that may not have recorded what was shown. Later writes depend on the whole view.
    pub fn assume_all_was_shown(&mut self) {
        self.assume_leases_were_shown();
        let mut seen = self.sights.seen().clone();
        seen.base.merge(&self.from.frontier);
        self.replace(seen);
    }

    /// The disk takes writes again. If what was shown while it was read-only `is_recorded`, it is all in this commit.
    /// Otherwise later writes depend on all that could have been shown.
    pub fn resume_writing(&mut self, is_recorded: bool) {
        if !is_recorded {
            let Some(cache) = self.from.cache else { return self.assume_all_was_shown() };
            self.assume_leases_were_shown();
            // With no hub, it showed only its cache. That is named by ids, since a repair may have taken the places.
            let newest = |id| {
                let record = self.cached(id);
                self.newest_in(&record).map(|newest| Vec::from_iter(newest.chain(record.founder(id))))
            };
            let updates: Option<Vec<_>> = cache.with_leases().map(newest).collect();
            self.note_updates(updates.map(|updates| updates.concat()));
        }
        // A backup from before now must not pass for this disk.
        self.count_a_moment();
    }

    /// The device has started. Its last run may have left some of its time `uncounted`.
    pub fn note_start(&mut self, uncounted: Millis) {
        self.shown.note_start(self.disk, self.from.now, uncounted);
    }

    /// Damage has taken some of the rows that say what was shown.
    pub fn note_damage(&mut self) {
        self.assume_all_was_shown();
        self.shown.note_damage(self.disk, self.from.now);
    }

    /// An earlier disk has shown records. The answer to `query` will say which those can have been.
    pub fn note_lost_disk(&mut self, query: u64) {
        self.shown.note_lost_disk(self.disk, self.from.now, query);
        Counts::forget(self.disk);
    }

    /// The cache has begun to keep this record. If it has no copy, and a lost disk may have shown one, it waits for that.
    pub fn note_kept(&mut self, id: RecordId) {
        let is_blind = self.from.cache.is_some_and(|cache| cache.pinning(id) == Some(Pinning::Blind));
        if is_blind && self.shown.has_forgotten(self.disk, id) {
            self.shown.doubt(self.disk, self.from.now);
        }
    }

    /// Whether a hub must be asked which records it knows of, with this query, because damage took the device's own list.
    pub fn asks_after_damage(&mut self, query: u64) -> bool {
        self.shown.asks_after_damage(self.disk, query)
    }

    pub fn take_known(&mut self, known: &Known) {
        self.shown.take_known(self.disk, known);
    }

    pub fn save(&mut self) {
        self.sights.save(self.disk, &self.from.frontier);
    }

    pub fn save_long_past(&mut self, has_room: bool) {
        self.sights.save_long_row(self.disk, has_room);
    }

    fn newest_in<'r>(&self, record: &'r Record) -> Option<impl Iterator<Item = UpdateId> + use<'r>> {
        record.newest_given(self.from.log.is_some_and(|log| log.vouches_for_editors(record)))
    }

    fn cached(&self, id: RecordId) -> Record {
        self.from.cache.and_then(|cache| cache.get(self.disk, id)).unwrap_or_default()
    }

    fn assume_leases_were_shown(&mut self) {
        Counts::forget(self.disk);
        let Some(cache) = self.from.cache else { return };
        cache.with_leases().filter(|&id| !cache.owns(id)).for_each(|id| self.note_unkept(id));
    }

    fn extended(&self, mut seen: Seen, updates: Option<impl IntoIterator<Item = UpdateId>>, most: usize) -> Seen {
        let is_named = updates.is_some();
        let news = updates.into_iter().flatten().filter(|&id| !self.from.written.has(id));
        news.for_each(|id| seen.updates.add(id));
        if is_named && seen.updates.len() <= most { seen } else { Seen::everything_in(&self.from.frontier) }
    }

    fn count_a_moment(&mut self) {
        self.replace(self.sights.seen().clone());
    }

    fn replace(&mut self, seen: Seen) -> Seen {
        self.sights.replace(self.disk, seen, self.from.run, &self.from.frontier)
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_record::DeviceId;

    use super::*;
    use crate::version::Stream;

    /// A phone's history, with nothing else of the phone but an empty cache.
    struct Phone {
        disk: MemoryDisk,
        history: History,
        cache: Cache,
        written: HighWaterMarks,
        run: Option<Writer>,
    }

    fn first_update_of(device: u32) -> UpdateId {
        UpdateId { writer: Writer { device: DeviceId(device), incarnation: 0 }, seq: 1 }
    }

    fn frontier() -> VersionVector {
        [(Stream(Writer::default()), 7)].into_iter().collect()
    }

    impl Phone {
        fn new() -> Self {
            let disk = MemoryDisk::new(1 << 30);
            let (history, cache) = (History::open(&disk, None), Cache::open(&disk, DeviceId(1)));
            Self { disk, history, cache, written: HighWaterMarks::default(), run: Some(first_update_of(1).writer) }
        }

        fn after_showing(writers: u32) -> Self {
            let mut phone = Self::new();
            (0..writers).for_each(|n| phone.recorder().note_updates(Some([first_update_of(100 + n)])));
            phone
        }

        fn recorder(&mut self) -> Recorder<'_> {
            let (written, cache) = (&self.written, Some(&self.cache));
            let from = Viewpoint { frontier: frontier(), written, cache, log: None, run: self.run, now: Millis(0) };
            self.history.recorder(&mut self.disk, from)
        }

        fn seen_after_restart(&self) -> Seen {
            History::open(&self.disk, None).seen().clone()
        }
    }

    #[test]
    fn a_write_depends_on_what_others_wrote_and_was_shown_since_the_last_one() {
        let (mut phone, own, theirs) = (Phone::new(), first_update_of(1), first_update_of(2));
        phone.written.add(own);
        phone.recorder().note_updates(Some([own, theirs]));
        assert_eq!(Vec::from_iter(phone.seen_after_restart().updates.lasts()), [theirs]);
        assert_eq!(phone.seen_after_restart(), phone.recorder().take_for_write());
        assert_eq!(phone.seen_after_restart(), Seen::default());
    }

    #[test]
    fn a_past_that_cannot_be_named_is_the_whole_view() {
        let mut phone = Phone::after_showing(1);
        phone.recorder().note_updates(None::<[UpdateId; 0]>);
        assert_eq!(*phone.history.seen(), Seen::everything_in(&frontier()));
    }

    #[test]
    fn a_read_only_device_counts_no_moment() {
        let mut phone = Phone::after_showing(1);
        let moment = phone.history.moment().unwrap();
        phone.run = None;
        phone.recorder().note_updates(Some([first_update_of(2)]));
        assert_eq!(phone.history.moment(), Some(moment));
    }

    #[test]
    fn a_long_past_outlives_a_restart_if_there_is_room_and_goes_with_the_next_write() {
        let mut phone = Phone::after_showing(1000);
        assert!(phone.history.long_past_due().is_some_and(|bytes| bytes > 1000));
        phone.recorder().save_long_past(false);
        assert_eq!(phone.seen_after_restart(), Seen::everything_in(&frontier()));
        phone.recorder().save_long_past(true);
        assert_eq!((phone.seen_after_restart().updates.len(), phone.history.long_past_due()), (1000, None));

        phone.recorder().take_for_write();
        assert_eq!((phone.seen_after_restart(), phone.history.long_past_due()), (Seen::default(), Some(0)));
        phone.recorder().save_long_past(true);
        assert!(phone.disk.bytes(floodline_disk::Table::State) < 100);
    }

    #[test]
    fn after_a_lost_disk_any_record_that_a_hub_knew_of_may_have_been_shown() {
        let (mut phone, old, new) = (Phone::new(), first_update_of(2), first_update_of(3));
        assert!(!phone.history.may_have_shown(&phone.disk, old));
        phone.recorder().note_lost_disk(5);
        assert!(phone.history.has_asked(5) && phone.history.may_have_shown(&phone.disk, new));
        phone.recorder().take_known(&Known { highest: [(DeviceId(2), 1)].into_iter().collect(), ..Known::default() });
        assert_eq!([old, new].map(|id| phone.history.may_have_shown(&phone.disk, id)), [true, false]);
    }

    #[test]
    #[should_panic(expected = "it no longer names what it showed")]
    fn known_bug_a_past_of_over_four_thousand_writers_is_named_by_its_places() {
        assert_eq!(Phone::after_showing(4097).history.seen().updates.len(), 4097, "it no longer names what it showed");
    }
}
