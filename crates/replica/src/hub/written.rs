//! Telling a member that has lost its disk which records it wrote to.
//!
//! The log says that of the writes above its floor. Those below are a gap, which the hub asks the shelters about.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use floodline_disk::Disk;
use floodline_record::{DeviceId, Record, RecordId, UpdateId, Writer};

use crate::LinkId;
use crate::bodies::FetchRequests;
use crate::context::Context;
use crate::hub::Hub;
use crate::link::Links;
use crate::link::message::{ToMember, WrittenPage};
use crate::log::indexed::IndexedLog;
use crate::storage::rows::encode;
use crate::version::HighWaterMarks;

/// What a record takes in a member's cache and its list of what to recover, besides its own bytes.
const ROW_OVERHEAD_BYTES: u64 = 128;

/// Those of a device's writes that it wants listed, and that are below the log's floor.
pub(super) struct Gap {
    listed: HighWaterMarks,
    below_floor: HighWaterMarks,
}

impl Gap {
    fn has(&self, write: UpdateId) -> bool {
        self.below_floor.has(write) && !self.listed.has(write)
    }

    fn has_write_to(&self, id: RecordId, record: &Record) -> bool {
        self.has(id) || record.last_edits().unwrap_or_default().iter().any(|&edit| self.has(edit))
    }
}

/// The writes in gaps that the shelters are still to be asked about.
#[derive(Default)]
pub(super) struct GapQueue {
    queued: HighWaterMarks,
    unasked: Vec<(Writer, RangeInclusive<u32>)>,
    /// Those that were asked about in vain.
    retries: BTreeSet<UpdateId>,
    /// How many to ask about at a time, if a report on more was too large.
    batch: Option<usize>,
}

impl GapQueue {
    fn add(&mut self, gap: &Gap) {
        if !self.queued.covers(&gap.below_floor) {
            self.batch = None;
        }
        let mut lasts: Vec<_> = gap.below_floor.lasts().collect();
        lasts.sort_by_key(|last| last.seq);
        let (mut likely, mut previous) = (Vec::new(), 0);
        for UpdateId { writer, seq: last } in lasts {
            // A run goes on from the numbers of the run before, unless a disk was lost in between.
            let known = gap.listed.get(writer).max(self.queued.get(writer));
            self.unasked.push((writer, known.saturating_add(1)..=previous));
            likely.push((writer, known.max(previous).saturating_add(1)..=last));
            previous = last;
        }
        self.unasked.append(&mut likely);
        self.unasked.retain(|(_, numbers)| !numbers.is_empty());
        self.queued.merge(&gap.below_floor);
    }

    /// The latest go first, and retries last.
    fn pop(&mut self) -> Option<UpdateId> {
        let Some((writer, numbers)) = self.unasked.last_mut() else { return self.retries.pop_last() };
        let write = numbers.next_back().map(|seq| UpdateId { writer: *writer, seq });
        self.unasked.pop_if(|(_, numbers)| numbers.is_empty());
        write
    }
}

fn gap(log: &IndexedLog, device: DeviceId, listed: &HighWaterMarks) -> Option<Gap> {
    let below_floor = log.heads_below_floor().of(device);
    (!listed.covers(&below_floor)).then(|| Gap { listed: listed.clone(), below_floor })
}

fn with_sizes(disk: &dyn Disk, log: &IndexedLog, records: impl IntoIterator<Item = RecordId>) -> Vec<(RecordId, u64)> {
    let room = |id| encode(&log.index().get(disk, id)).len() as u64 + ROW_OVERHEAD_BYTES;
    records.into_iter().map(|id| (id, room(id))).collect()
}

impl Hub {
    pub(crate) fn written_page(
        &mut self,
        disk: &dyn Disk,
        log: &IndexedLog,
        device: DeviceId,
        listed: &HighWaterMarks,
    ) -> WrittenPage {
        let (mut records, mut through) = log.written_by(disk, device, listed);
        let gap = gap(log, device, listed);
        if let Some(gap) = &gap {
            through.merge(&gap.below_floor);
            self.gaps.add(gap);
            records.extend(log.index().find(disk, |id, record| gap.has_write_to(id, record)));
        }
        WrittenPage { records: with_sizes(disk, log, records), through, has_gap: gap.is_some() }
    }

    /// The report on these ids could not be used. One that was out of date is asked for again as it was. Any other is
    /// taken to be too large, and is asked for in halves, until a single record does not fit.
    pub(crate) fn requeue_gaps(&mut self, asked: &BTreeSet<UpdateId>, is_out_of_date: bool) {
        let gaps = &mut self.gaps;
        let writes: Vec<_> = asked.iter().copied().filter(|&write| gaps.queued.has(write)).collect();
        if is_out_of_date {
            gaps.retries.extend(writes);
        } else if writes.len() > 1 {
            gaps.batch = Some(writes.len() / 2);
            gaps.retries.extend(writes);
        }
    }

    /// A shelter that is asked for a write's id answers with the record that the write made or edited.
    pub(super) fn inquire_after_gaps(&mut self, fetch_requests: &mut FetchRequests) {
        for _ in 0..self.gaps.batch.unwrap_or(usize::MAX) {
            let Some(write) = fetch_requests.has_room_to_spare().then(|| self.gaps.pop()).flatten() else { break };
            fetch_requests.inquire_after_record(write);
        }
    }

    pub(super) fn list_written(
        &mut self,
        cx: &mut Context,
        me: DeviceId,
        log: &IndexedLog,
        links: &mut Links,
        id: LinkId,
        listed: &HighWaterMarks,
    ) {
        let device = links.peer(id).map_or(me, |peer| peer.device);
        let (page, gap) = (self.written_page(&*cx.disk, log, device, listed), gap(log, device, listed));
        if let Some((member, gap)) = self.members.get_mut(&id).zip(gap) {
            // The floor may have risen since an earlier page.
            member.gap = Some(Gap { listed: member.gap.take().map_or(gap.listed, |it| it.listed), ..gap });
        }
        links.send(cx, id, ToMember::Written(page));
    }

    /// A shelter's copies of these records have come, and some may be from members' gaps.
    pub(super) fn supplement_listings(
        &self,
        cx: &mut Context,
        log: &IndexedLog,
        links: &mut Links,
        records: &[RecordId],
    ) {
        let mut pages = Vec::new();
        for (&id, member) in &self.members {
            let Some(gap) = &member.gap else { continue };
            let is_theirs = |&id: &RecordId| log.index().get(&*cx.disk, id).is_some_and(|it| gap.has_write_to(id, &it));
            let theirs = with_sizes(&*cx.disk, log, records.iter().copied().filter(is_theirs));
            pages.extend((!theirs.is_empty()).then(|| (id, WrittenPage::supplement(theirs))));
        }
        pages.into_iter().for_each(|(id, page)| links.send(cx, id, ToMember::Written(page)));
    }
}
