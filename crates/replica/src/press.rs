//! For the lab: makes a district's signed cores without running its devices, so that one device can be given a whole
//! province's news.

use floodline_fleet::{DistrictId, Enrolment};
use floodline_record::{Update, Writer};

use crate::Freight;
use crate::log::{Chain, Segment};
use crate::version::{Span, Stream, VersionVector};

/// Two devices of different camps, which vouch for all of one district's news.
pub struct Press {
    district: DistrictId,
    vouchers: [Enrolment; 2],
    /// The last position in each stream.
    positions: VersionVector,
    writers: VersionVector,
    /// What its next core depends on.
    needs: VersionVector,
}

impl Press {
    pub fn new(district: DistrictId, vouchers: [Enrolment; 2]) -> Self {
        let (positions, writers, needs) = Default::default();
        Self { district, vouchers, positions, writers, needs }
    }

    /// Makes each one's later cores depend on all that the others have printed.
    pub fn exchange(presses: &mut [&mut Self]) {
        let mut needs = VersionVector::default();
        presses.iter().for_each(|press| needs.merge(&press.needs));
        presses.iter_mut().for_each(|press| press.needs = needs.clone());
    }

    /// The core of a segment that `hub` has placed after all that was printed before. The updates must fit in one.
    pub fn print(&mut self, hub: Writer, updates: Vec<Update>) -> Freight {
        let (stream, first) = (Stream(hub), self.positions.get(Stream(hub)) + 1);
        let span = Span { stream, first, last: first + updates.len() as u32 - 1 };
        self.positions.raise(stream, span.last);
        let mut needs = std::mem::replace(&mut self.needs, VersionVector::from_iter([(stream, span.last)]));
        needs.retain(|other, _| other != stream);
        let mut segment = Segment::new(span, needs, &[], updates);
        for id in segment.updates.iter().map(|update| update.id) {
            segment.firsts.extend((self.writers.get(Stream(id.writer)) == 0).then_some(id));
            self.writers.raise(Stream(id.writer), id.seq);
        }
        let core = segment.vouched_by(&self.vouchers, Some(self.district), [Chain::default(); 2]);
        Freight::of_segment(span, core)
    }
}
