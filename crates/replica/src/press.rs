//! For the lab: makes a district's signed editions without running its devices, so that one device can be given a
//! whole province's news.

use floodline_fleet::{DistrictId, Enrolment};
use floodline_record::{Update, Writer, pack_adaptive};

use crate::Freight;
use crate::log::{Chain, Draft};
use crate::version::{Span, Stream, VersionVector};

/// One district's publisher and witness.
pub struct Press {
    district: DistrictId,
    publisher: Enrolment,
    witness: Enrolment,
    stream: Stream,
    before: Chain,
    /// The last position in each stream that it has used, its own included.
    positions: VersionVector,
    /// The editions that its next one depends on.
    needs: VersionVector,
    latest: Option<Span>,
}

impl Press {
    pub fn new(district: DistrictId, publisher: Enrolment, witness: Enrolment) -> Self {
        let stream = Stream(Writer { device: publisher.certificate.claims.device, incarnation: 0 });
        let (before, positions, needs, latest) = Default::default();
        Self { district, publisher, witness, stream, before, positions, needs, latest }
    }

    /// Begins a new stream, as a publisher does when it restarts.
    pub fn restart(&mut self, incarnation: u32) {
        (self.stream.0.incarnation, self.before) = (incarnation, Chain::default());
    }

    /// Makes each one's later editions depend on all that the others have printed.
    pub fn exchange(presses: &mut [&mut Self]) {
        let mut needs = VersionVector::default();
        presses.iter().filter_map(|press| press.latest).for_each(|span| needs.raise(span.stream, span.last));
        presses.iter_mut().for_each(|press| press.needs = needs.clone());
    }

    /// One edition of these segments, each given with the hub that placed it. They must fit in one, and none may be empty.
    pub fn print(&mut self, segments: &[(Writer, Vec<Update>)]) -> Freight {
        let cut = segments.iter().map(|(hub, updates)| self.next_span(Stream(*hub), updates.len())).collect();
        let updates = || segments.iter().flat_map(|(_, updates)| updates);
        let span = self.next_span(self.stream, updates().count());
        let mut needs = self.needs.clone();
        needs.retain(|stream, _| stream != self.stream);
        let draft = Draft { span, needs, before: self.before, district: self.district, cut };
        let packed = pack_adaptive(updates());
        let witnessed = (self.witness.certificate.claims.device, draft.countersign(&packed, &self.witness.secret));
        let (edition, head) = draft.seal(packed, witnessed, &self.publisher.secret);
        (self.before, self.latest) = (head, Some(span));
        Freight::of_segment(span, edition)
    }

    fn next_span(&mut self, stream: Stream, count: usize) -> Span {
        let first = self.positions.get(stream) + 1;
        let last = first + count as u32 - 1;
        self.positions.raise(stream, last);
        Span { stream, first, last }
    }
}
