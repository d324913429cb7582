//! Giving the writes of a forked stream positions that mean the same everywhere.
//!
//! Each shelter, vehicle and hub copies its history of that stream into a new stream of its own, unless another's copy has
//! come first. A log with the same history takes the copies for repeats, and any other gains the writes that it lacked.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::Enrolment;
use floodline_record::Writer;
use rand_chacha::rand_core::RngCore;

use super::proof::History;
use crate::bodies::{BodyStore, Bundle, Provenance};
use crate::context::Context;
use crate::custody::holdings::Lane;
use crate::log::indexed::{Growth, IndexedLog};
use crate::log::{Chain, Log, Offset, Proof, Sealed, Segment};
use crate::membership::Membership;
use crate::storage::budget::{Budget, Use};
use crate::storage::rows::{Rows, encode};
use crate::version::{Position, Span, Stream, VersionVector};

/// How far each forked stream has been copied. Without the row, the copies are only looked for again.
const COPIED: &[u8] = b"compared and copied";

pub(crate) struct Copier<'a> {
    pub enrolment: &'a Enrolment,
    pub membership: &'a Membership,
    pub budget: Budget,
    pub log: &'a mut IndexedLog,
    pub body_store: &'a mut BodyStore,
}

fn sealed_at(disk: &dyn Disk, offset: Offset) -> Option<Sealed> {
    disk.load(Table::Segments, &offset.to_be_bytes())
}

/// The segments that may be copies, by the hash of their updates.
fn copies_in(disk: &dyn Disk, log: &Log, forked: &BTreeSet<Stream>) -> BTreeMap<[u8; 32], Span> {
    let repeating = log.items_from(0).filter(|(_, it)| !it.repeats.is_empty() && !forked.contains(&it.span.stream));
    repeating.filter_map(|(at, it)| Some((blake3::hash(&sealed_at(disk, at)?.packed).into(), it.span))).collect()
}

impl Copier<'_> {
    /// Copies as much as one commit can take.
    pub fn copy(&mut self, cx: &mut Context, forked: &BTreeSet<Stream>) -> Vec<Growth> {
        let mut copied: VersionVector = cx.disk.load(Table::State, COPIED).unwrap_or_default();
        if forked.iter().all(|&stream| copied.get(stream) >= self.log.vector().get(stream)) {
            return Vec::new();
        }
        let (copies, mut growths, mut bytes) = (copies_in(&*cx.disk, self.log, forked), Vec::new(), 0);
        for &stream in forked {
            let own = Writer { device: self.enrolment.certificate.claims.device, incarnation: cx.rng.next_u32() };
            let (mut end, mut chain) = (Position { stream: Stream(own), n: 0 }, Chain::default());
            // A copy needs no more than its original and the earlier copies. The rest of this log may rest on the very
            // writes that another log lacks.
            let mut needs = VersionVector::default();
            for (offset, span) in Vec::from_iter(self.log.segments_in(Span { stream, first: 1, last: u32::MAX })) {
                let Some((sealed, original)) = sealed_at(&*cx.disk, offset).zip(self.log.contents(&*cx.disk, offset))
                else {
                    break;
                };
                if let Some(copy) = copies.get(blake3::hash(&sealed.packed).as_bytes()) {
                    needs.raise(copy.stream, copy.last);
                } else {
                    let is_first = bytes == 0;
                    bytes += encode(&sealed).len() as u64;
                    if !self.budget.fits(Use::Summaries, bytes) || !(is_first || bytes <= self.budget.movable_bytes()) {
                        break;
                    }
                    needs.merge(&sealed.needs);
                    let (before, first) = (chain, end.n + 1);
                    chain = History::of(&sealed, &original).head_after(before, &needs);
                    end.n += original.updates.len() as u32;
                    let copy = Sealed {
                        span: Span { first, ..end.into() },
                        needs: std::mem::take(&mut needs),
                        proof: Proof::of_positions(&self.enrolment.secret, before, end, chain),
                        ..sealed
                    };
                    let (updates, firsts) = (original.updates.clone(), original.firsts.clone());
                    let segment = Segment {
                        span: copy.span,
                        needs: copy.needs.clone(),
                        updates,
                        firsts,
                        cut: vec![],
                        past: original.past.clone(),
                    };
                    // The part of a segment that overlaps another history may follow writes that have yet to come.
                    let Ok(growth) = self.log.add_segment(cx, &segment, &encode(&copy), self.membership) else { break };
                    growths.push(growth);
                    self.copy_bodies(cx, &original, segment.span, &mut bytes);
                }
                copied.raise(stream, span.last);
            }
        }
        cx.disk.save(Table::State, COPIED, &copied);
        if !growths.is_empty() {
            super::review_soon(cx);
        }
        growths
    }

    /// Makes the copy's bundles, as far as this device has their bodies. The others can still be fetched by their ids.
    fn copy_bodies(&mut self, cx: &mut Context, original: &Segment, copy: Span, used: &mut u64) {
        let stored = super::bodies_in(&*cx.disk, self.log, self.body_store, original.span);
        let placed = (copy.first..).zip(&original.updates);
        let bodies = Vec::from_iter(placed.filter_map(|(n, it)| Some((n, Lane::of(it), it.id, stored.get(&it.id)?))));
        for bundle in Bundle::wrap(copy, &bodies) {
            let (range, bytes) = (bundle.body_range, encode(&bundle));
            if self.budget.fits(Use::Carry, *used + bytes.len() as u64)
                && let Ok(ids) = BodyStore::verify(&*cx.disk, self.log, self.membership, range, &bytes)
            {
                *used += bytes.len() as u64;
                self.body_store.store_bundle(&mut *cx.disk, range, &bytes, &ids, Provenance::Native, cx.now);
            }
        }
    }
}
