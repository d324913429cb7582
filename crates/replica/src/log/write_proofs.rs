//! What a segment leaves out: each write's own signature, and just what it depends on.
//!
//! A segment can be taken only after every position before it. If one of those is lost everywhere, its writes need other
//! places, and for that they must be as their writers handed them in. So the devices of the camp that sealed a segment
//! keep the difference, in a small share of their disks, at least until the segment is safe elsewhere. It also goes
//! to the first vehicle that takes the segment. If the segment was on under three disks, that vehicle hands it on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::Update;
use serde::{Deserialize, Serialize};

use crate::bodies::{BodyStore, Bundle};
use crate::client::Seen;
use crate::custody::holdings::BodyRange;
use crate::custody::sheltered::Sheltered;
use crate::gossip::state::GossipState;
use crate::link::fault::Fault;
use crate::log::indexed::IndexedLog;
use crate::log::{Entry, Handed, Offset, Proof, Segment, Write};
use crate::membership::Membership;
use crate::repair::Orphans;
use crate::storage::rows::{Rows, decode, encode};
use crate::version::Span;

/// Each row is one message.
const MAX_ROW_WRITES: u32 = 128;
const MAX_ROW_BYTES: u64 = 256 << 10;
/// They take a fiftieth of the disk at most, and no more than this.
const MAX_BYTES: u64 = 4 << 20;

/// For each position of a span.
pub(crate) type Row = Vec<(Proof, Seen)>;

/// When in a contact a row is sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Need {
    /// Two losses could block its segment.
    AfterSegments,
    /// It guards against further losses, so it takes only room that the contact has to spare.
    AfterBodies,
}

pub(crate) struct Pasts {
    /// The spans that have a row.
    spans: BTreeSet<Span>,
    /// Those whose rows came in this run with [`Need::AfterBodies`]. A vehicle does not hand them on.
    spare: BTreeSet<Span>,
}

impl Pasts {
    pub fn open(disk: &dyn Disk) -> Self {
        let spans = disk.keys(Table::Pasts, &[]).iter().filter_map(|key| decode(key)).collect();
        Self { spans, spare: BTreeSet::new() }
    }

    /// The rows for one segment's entries.
    pub fn of(entries: &[Entry]) -> impl Iterator<Item = (Span, Row)> {
        entries.chunks(MAX_ROW_WRITES as usize).map(|run| {
            let span = Span { last: run[run.len() - 1].position.n, ..run[0].position.into() };
            (span, run.iter().map(|entry| (entry.write.proof.clone(), entry.past.clone())).collect())
        })
    }

    /// Keeps a row, unless all of them would then take more than `limit`.
    pub fn put(&mut self, disk: &mut dyn Disk, span: Span, row: &Row, limit: u64) {
        let row = encode(row);
        let bytes = row.len() as u64;
        if bytes <= MAX_ROW_BYTES && disk.bytes(Table::Pasts) + bytes <= limit && self.spans.insert(span) {
            disk.put(Table::Pasts, &encode(&span), &row);
        }
    }

    pub fn load(disk: &dyn Disk, span: Span) -> Option<Row> {
        disk.load(Table::Pasts, &encode(&span))
    }

    pub fn remove(&mut self, disk: &mut dyn Disk, span: Span) {
        disk.delete(Table::Pasts, &encode(&span));
        self.spans.remove(&span);
        self.spare.remove(&span);
    }

    /// The rows that are wholly inside a segment's span.
    pub fn within(&self, span: Span) -> impl Iterator<Item = Span> + '_ {
        let starting = self.spans.range(Span { last: 0, ..span }..=Span { first: span.last, ..span });
        starting.copied().filter(move |row| row.last <= span.last)
    }

    /// Even a full disk can, since the loose entries that had them took more. But the oldest stay when their own room
    /// is used up: a writer's later writes cannot be placed without them.
    pub(crate) fn keep(&mut self, disk: &mut dyn Disk, sealed: &[Entry]) {
        let limit = room_for_pasts(disk);
        Pasts::of(sealed).for_each(|(span, row)| self.put(disk, span, &row, limit));
    }

    /// Once half their room is taken, lets go of those whose segments have got out, or are no longer here.
    pub(crate) fn review(
        &mut self,
        disk: &mut dyn Disk,
        membership: &Membership,
        gossip: &GossipState,
        log: &IndexedLog,
        sheltered: &mut Sheltered,
        orphans: &Orphans,
    ) {
        if disk.bytes(Table::Pasts) > room_for_pasts(disk) / 2 {
            sheltered.find(gossip, membership, log);
            let is_here = |span| log.retains(span) || !orphans.is_empty();
            let spare = self
                .spans
                .iter()
                .copied()
                .filter(|&span| !is_here(span) || has_got_out(sheltered, gossip, membership, span));
            spare.collect::<Vec<_>>().into_iter().for_each(|span| self.remove(disk, span));
        }
    }

    /// The same for some of them. Each signature is checked only when its write is taken from the iterator.
    pub(crate) fn unseal_only(
        &self,
        disk: &dyn Disk,
        membership: &Membership,
        body_store: &BodyStore,
        orphans: &Orphans,
        Segment { span, mut needs, updates, .. }: Segment,
        is_wanted: impl Fn(&Update) -> bool,
    ) -> impl Iterator<Item = Handed> {
        let rows = self.within(span).filter_map(|row| Some((row.first..).zip(Pasts::load(disk, row)?)));
        let mut pasts: BTreeMap<_, _> = rows.flatten().collect();
        let overlaps = |body_range: &&BodyRange| {
            body_range.span.stream == span.stream
                && body_range.span.first <= span.last
                && body_range.span.last >= span.first
        };
        let body_ranges = body_store.bundles.keys().chain(orphans.bundles()).filter(overlaps);
        let bundles =
            body_ranges.filter_map(|body_range| disk.load::<Bundle>(Table::Bundles, &encode(body_range))?.open());
        let mut bodies: BTreeMap<_, _> = bundles.flatten().collect();
        let wanted = (span.first..=span.last).zip(updates).filter(move |(_, update)| is_wanted(update));
        wanted.filter_map(move |(n, update)| {
            let ((proof, seen), body) = (pasts.remove(&n)?, bodies.remove(&update.id));
            let (write, witnesses) =
                (Write { update: Arc::unwrap_or_clone(update), body, proof }, vec![span.stream.0.device]);
            needs.raise(span.stream, n - 1);
            let verdict =
                if write.body.is_some() { write.verify(membership) } else { write.verify_summary(membership) };
            verdict
                .is_ok()
                .then(|| Handed { write, needs: needs.clone(), witnesses, seen, after: None }.with_signed_past())
        })
    }

    /// The writes of a segment, as if their writers had just handed them in. Some may lack their bodies.
    pub(crate) fn unseal(
        &self,
        disk: &dyn Disk,
        membership: &Membership,
        body_store: &BodyStore,
        orphans: &Orphans,
        segment: Segment,
    ) -> Vec<Handed> {
        self.unseal_only(disk, membership, body_store, orphans, segment, |_| true).collect()
    }

    /// Whether the camp that sent these still has them.
    pub fn is_spare(&self, span: Span) -> bool {
        self.spare.contains(&span)
    }

    /// Stores a peer's row, if the pasts' share of the disk has room.
    pub fn receive(&mut self, disk: &mut dyn Disk, span: Span, row: &Row, is_spare: bool) {
        let limit = room_for_pasts(disk);
        self.put(disk, span, row, limit);
        if is_spare && self.spans.contains(&span) {
            self.spare.insert(span);
        }
    }
}

fn room_for_pasts(disk: &dyn Disk) -> u64 {
    (disk.capacity() / 50).min(MAX_BYTES)
}

/// The segment at that offset, in the log or astray.
pub(crate) fn segment_at(disk: &dyn Disk, offset: Offset) -> Option<Segment> {
    Segment::reopen(&disk.get(Table::Segments, &offset.to_be_bytes())?)
}

/// Whether three firm devices have these summaries, with all that comes before them.
pub(crate) fn has_got_out(sheltered: &Sheltered, gossip: &GossipState, membership: &Membership, span: Span) -> bool {
    sheltered.has(span) || gossip.is_safe_elsewhere(membership, span, Role::Handheld)
}

/// A peer's row must have one past for each position.
pub(crate) fn check_row(span: Span, row: &Row) -> Result<(), Fault> {
    let positions = span.last.checked_sub(span.first).filter(|&gap| gap < MAX_ROW_WRITES).map(|gap| gap as usize + 1);
    if positions == Some(row.len()) { Ok(()) } else { Err(Fault::Garbled) }
}
