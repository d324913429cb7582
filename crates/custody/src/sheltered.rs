//! The summaries that three shelters are known to have, whatever has become of their bodies.
//!
//! In an overloaded valley bodies are days behind summaries, and a handheld that kept each segment until its bodies
//! were safe would fill up with other camps' segments. But a shelter that pledges a position has all that the position
//! depends on, and what it places itself depends on all that it has. So its receipt speaks for nearly its whole log.

use std::cmp::Reverse;

use floodline_context::version::{Span, Stream, VersionVector};
use floodline_fleet::Role;
use floodline_log::{Item, Log, Offset};
use floodline_membership::{Membership, Site};
use floodline_record::Writer;
use foldhash::fast::FixedState;
use hashbrown::HashMap;

use crate::COPIES;
use crate::body_store::BodyStore;
use crate::holdings::BodyRange;
use crate::notices::{GossipState, NoticeKey, Topic};
use crate::release::{Grounds, Release, permit};

/// It is empty until `find` has worked it out.
#[derive(Default)]
pub struct Sheltered(Option<Positions>);

struct Positions {
    /// Shelters at three sites have had these, with all their past.
    had: VersionVector,
    /// They certainly had these as segments, since the fleet was not divided then. Nothing if it still is not.
    undivided: Option<VersionVector>,
    /// The versions of the log and of the membership that they were found from.
    found_from: (u64, u64),
}

/// For each stream, the three sites that have got furthest in it, the furthest first. Any other site's past through that
/// stream is in theirs too, so one walk through the log serves for all the sites.
#[derive(Default)]
struct Furthest(HashMap<Writer, Vec<(u32, Site)>, FixedState>);

impl Furthest {
    fn raise(&mut self, stream: Stream, n: u32, sites: impl IntoIterator<Item = Site>) {
        let leaders = self.0.entry(stream.0).or_default();
        if leaders.get(COPIES - 1).is_some_and(|last| last.0 >= n) {
            return;
        }
        for site in sites {
            let at = leaders.iter().position(|leader| leader.1 == site).unwrap_or(COPIES - 1);
            match leaders.get_mut(at) {
                Some(leader) if leader.0 >= n => continue,
                Some(leader) => *leader = (n, site),
                None => leaders.push((n, site)),
            }
            leaders.sort_unstable_by_key(|leader| Reverse(leader.0));
        }
    }

    /// The sites that have any of a span have what it `needs`. Call it for the log's items, the latest first.
    fn add_past(&mut self, span: Span, needs: &VersionVector) {
        let within = self.0.get(&span.stream.0).into_iter().flatten().filter(|leader| leader.0 >= span.first);
        let mut sites = [None; COPIES];
        sites.iter_mut().zip(within).for_each(|(site, leader)| *site = Some(leader.1));
        if sites[0].is_some() {
            needs.iter().for_each(|(stream, n)| self.raise(stream, n, sites.into_iter().flatten()));
        }
    }

    fn reached_by_enough(&self, stream: Stream) -> u32 {
        self.0.get(&stream.0).and_then(|leaders| leaders.get(COPIES - 1)).map_or(0, |leader| leader.0)
    }
}

/// The positions of the log that shelters at three sites have had.
fn at_three_sites(gossip: &GossipState, membership: &Membership, log: &Log) -> VersionVector {
    let mut pledged = Furthest::default();
    for (&device, holdings) in gossip.holdings().iter().filter(|&(&device, _)| !membership.is_lost(device)) {
        if let Some(shelter) = membership.get(device).filter(|holder| holder.role == Role::Shelter) {
            let site = membership.site_of(shelter);
            holdings.last_positions().for_each(|(stream, n)| pledged.raise(stream, n, [site]));
        }
    }
    log.items_from(0).rev().for_each(|(_, item)| pledged.add_past(item.span, &item.needs));
    log.vector().iter().map(|(stream, _)| (stream, pledged.reached_by_enough(stream))).collect()
}

fn versions(log: &Log, membership: &Membership) -> (u64, u64) {
    (log.version(), membership.revision + membership.admitted())
}

impl Sheltered {
    /// A notice has come that may change the answer.
    pub fn forget(&mut self) {
        self.0 = None;
    }

    /// Any other notice than a shelter's receipt makes the answer out of date only if the log or the membership has changed.
    pub fn note_notice(&mut self, (topic, author): NoticeKey, membership: &Membership, log: &Log) {
        let is_receipt = matches!(topic, Topic::Holdings(_) | Topic::Retracted(_));
        let is_news = topic.is_about_the_membership()
            || (is_receipt && membership.get(author).is_none_or(|it| it.role == Role::Shelter));
        self.0.take_if(|it| topic != Topic::Asks && (is_news || it.found_from != versions(log, membership)));
    }

    /// It takes a walk through the log, so it is worked out only when it is needed.
    pub fn find(&mut self, gossip: &GossipState, membership: &Membership, log: &Log) {
        if self.0.is_some() {
            return;
        }
        let had = at_three_sites(gossip, membership, log);
        let undivided = membership.is_divided().then(|| log.cuts().common().clone());
        self.0 = Some(Positions { had, undivided, found_from: versions(log, membership) });
    }

    /// As far as `find` found, if no notice has come since.
    pub fn has(&self, span: Span) -> bool {
        self.0.as_ref().is_some_and(|it| it.had.has(span))
    }

    /// The same, but a core does not count. It never holds an update whole, as a segment does if there is no body.
    /// A shelter may have had any of a position's past as cores, so only a receipt for the span itself will do.
    pub fn has_segment(&self, gossip: &GossipState, membership: &Membership, span: Span) -> bool {
        let is_pledged = |lane| gossip.holders_of(membership, lane).sites().len() >= COPIES;
        self.0.as_ref().is_some_and(|Positions { had, undivided, .. }| {
            had.has(span)
                && (undivided.as_ref().is_none_or(|it| it.has(span))
                    || BodyRange::both(span).into_iter().any(is_pledged))
        })
    }

    /// The oldest segments that may go, so as to free about `excess` bytes.
    pub fn spare_segments(
        &mut self,
        role: Role,
        membership: &Membership,
        gossip: &GossipState,
        log: &Log,
        body_store: &BodyStore,
        mut excess: u64,
    ) -> Vec<Release<Offset>> {
        self.find(gossip, membership, log);
        let mut spare = Vec::new();
        // Receipts speak of a core only through the segments that depend on it, and a border carrier or a quiet district has
        // none. So a core may go, unless a later segment that is not yet safe depends on it.
        let cuts = log.cuts();
        let is_unsigned = |item: &Item| item.is_core() || cuts.is_of_editions(item.span.stream);
        let is_exposed = |item: &Item| {
            !is_unsigned(item)
                && cuts.covered(item.span.stream) < item.span.last
                && !self.has(item.span)
                && !gossip.is_safe_elsewhere(membership, item.span, role)
        };
        let last_exposed = log.items_from(0).rfind(|(_, item)| is_exposed(item)).map(|(offset, _)| offset);
        for (offset, item @ &Item { span, sealed, bytes, .. }) in log.items_from(0) {
            if excess == 0 || !sealed {
                break;
            }
            let is_spare_core = is_unsigned(item) && (Some(offset) > last_exposed || self.has(span));
            let sheltered = permit(
                offset,
                if is_spare_core {
                    Grounds::Derived
                } else {
                    Grounds::Summaries { sheltered: self, gossip, membership, span }
                },
            );
            // A body that is held here is no use without its summary.
            let release = sheltered.filter(|_| item.is_core() || !body_store.has_any_of(span));
            if let Some(release) = release.or_else(|| gossip.release_span(offset, membership, span, role)) {
                spare.push(release);
                excess = excess.saturating_sub(bytes.into());
            } else if !membership.is_divided() && !self.has(span) && !log.floor().has(span) {
                // In a divided fleet it stays without holding up the rest, since no receipt comes from a former district.
                break;
            }
        }
        spare
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::CampId;
    use floodline_record::DeviceId;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn one_walk_gives_what_a_walk_for_each_site_would() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let stream = |n| Stream(Writer { device: DeviceId(n), incarnation: 0 });
        let mut position = || (stream(rng.gen_range(0..6)), rng.gen_range(1..12));
        for _ in 0..2000 {
            let mut logs = [(); 7].map(|()| VersionVector::from_iter([position(), position()]));
            let mut furthest = Furthest::default();
            for (log, camp) in logs.iter().zip(0..) {
                log.iter().for_each(|(stream, n)| furthest.raise(stream, n, [Site::Camp(CampId(camp))]));
            }
            for _ in 0..8 {
                let ((stream, first), needs) = (position(), VersionVector::from_iter([position(), position()]));
                furthest.add_past(Span { stream, first, last: first }, &needs);
                logs.iter_mut().filter(|log| log.get(stream) >= first).for_each(|log| log.merge(&needs));
            }
            let streams = VersionVector::from_iter((0..6).map(|n| (stream(n), 0)));
            for (stream, n) in streams.reached_by(COPIES, &logs).iter() {
                assert_eq!(furthest.reached_by_enough(stream), n);
            }
        }
    }
}
