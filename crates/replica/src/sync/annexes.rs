//! On a pass that may not take all the summaries, a district's own segments cross as cores too, in about half the bytes.
//! Their annexes follow when the summaries of both directions are through, in that pass or from any later peer.
//! See journal/cores-first.md.

use std::collections::BTreeSet;

use floodline_disk::Table;

use super::rate::Rate;
use super::{Exchange, Exchanges};
use crate::context::Context;
use crate::districts::{Districts, Scope, Stays};
use crate::link::fault::Fault;
use crate::link::message::{Bond, Load, Message};
use crate::log::{Log, Offset, annex_of};
use crate::timers::Timer;
use crate::version::{Position, Span, VersionVector};
use crate::{LinkId, Millis};

/// A core and its annex take about 150 bytes more than their segment, so a backlog under this size goes whole.
const LONG_BACKLOG_BYTES: u64 = 48 << 10;
/// So does one that the link can carry in this many seconds.
const LONG_BACKLOG_SECONDS: u64 = 4;
/// About what one of the peer's summaries takes, over both forms.
const SUMMARY_BYTES: u64 = 12;
/// The most spans that a device lists. Consecutive cores make one span.
const MAX_LISTED: usize = 256;
/// Dozens of annexes fit in one frame, and each takes a segment's decoding. So the link pauses after this much of that.
const DECODED_BYTES_A_STEP: usize = 32 << 10;

/// What one end of a link knows of the peer's cores.
#[derive(Default)]
pub(super) struct Annexes {
    /// The summaries that were due in both directions when the peer began to follow this log.
    backlog_bytes: u64,
    /// The spans of the peer's district that it has only as cores: those that it has listed, and those sent to it since.
    cores: BTreeSet<Span>,
    /// The log's version when none of those could be completed.
    idle_at: Option<u64>,
    /// The size of the segments that have been decoded for annexes since the last pause, and when that ends.
    decoded_bytes: usize,
    pub paused_until: Millis,
}

/// The spans that this device has only as cores, though its district keeps their segments.
pub(super) fn wanted(log: &Log, districts: &Districts, stays: &Stays) -> Vec<Span> {
    let Some(own) = districts.own() else { return Vec::new() };
    let mut spans = Vec::<(Offset, Span)>::new();
    for (offset, core) in log.cores_of(own).filter(|&(offset, _)| stays.was_taken_in(own, offset)) {
        match spans.last_mut().filter(|(_, span)| span.stream == core.stream && core.first - 1 <= span.last) {
            Some((latest, span)) => (*latest, span.last) = (offset, core.last),
            None => spans.push((offset, core)),
        }
    }
    // The oldest are the likeliest to have lost their segments.
    spans.sort_by_key(|&(latest, _)| std::cmp::Reverse(latest));
    spans.into_iter().take(MAX_LISTED).map(|(_, span)| span).collect()
}

impl Annexes {
    /// The peer follows the log, and has listed these `cores`.
    pub fn start(&mut self, cores: Vec<Span>) -> Result<(), Fault> {
        if cores.len() > MAX_LISTED || cores.iter().any(|span| span.length().is_none()) {
            return Err(Fault::Garbled);
        }
        *self = Self { cores: cores.into_iter().collect(), ..Self::default() };
        Ok(())
    }

    /// Works out the backlog of a rationed link, whose peer has the vector `theirs`.
    pub fn weigh_backlog(&mut self, log: &Log, theirs: &VersionVector) {
        let lacked = log.items_from(0).filter(|(_, item)| !theirs.has(item.span));
        let coming = theirs.iter().map(|(stream, n)| u64::from(n.saturating_sub(log.vector().get(stream))));
        self.backlog_bytes =
            lacked.map(|(_, item)| u64::from(item.bytes)).sum::<u64>() + SUMMARY_BYTES * coming.sum::<u64>();
    }

    /// Whether the summaries may outlast the contact.
    pub fn is_backlog_long(&self, rate: Rate) -> bool {
        self.backlog_bytes >= LONG_BACKLOG_BYTES.max(rate.bytes_in(LONG_BACKLOG_SECONDS))
    }

    /// The peer is being sent a core of its own district.
    pub fn note_core(&mut self, span: Span) {
        self.cores.insert(span);
        self.idle_at = None;
    }

    /// Whether the peer has that position only as a core.
    pub fn is_lacked(&self, position: Position) -> bool {
        self.cores.iter().any(|span| span.overlaps(position.into()))
    }

    /// The part of the peer's `vector` that comes before all its cores.
    pub fn before_cores(&self, mut vector: VersionVector) -> VersionVector {
        self.cores.iter().for_each(|span| vector.lower(span.stream, span.first - 1));
        vector
    }

    /// A whole segment of the log that the peer has only as a core, and the peer's span that includes it.
    fn next(&mut self, log: &Log, scope: &Scope) -> Option<(Offset, Span, Span)> {
        if self.idle_at == Some(log.version()) {
            return None;
        }
        let found = self.cores.iter().find_map(|&listed| {
            let is_inside = |span: Span| listed.first <= span.first && span.last <= listed.last;
            let mut segments = log.segments_in(listed);
            let (offset, span) = segments.find(|&(offset, span)| is_inside(span) && scope.sends_whole(offset, span))?;
            Some((offset, span, listed))
        });
        self.idle_at = found.is_none().then(|| log.version());
        found
    }

    fn take_next(&mut self, log: &Log, scope: &Scope) -> Option<(Offset, Span)> {
        let (offset, span, listed) = self.next(log, scope)?;
        self.cores.remove(&listed);
        let after = span.last.checked_add(1).map(|first| Span { first, ..listed });
        let rest = [Span { last: span.first - 1, ..listed }].into_iter().chain(after);
        self.cores.extend(rest.filter(|rest| rest.length().is_some()));
        Some((offset, span))
    }
}

impl Exchange {
    /// A full peer has no room for annexes, and a link that is short of bytes none to spare.
    pub(super) fn takes_annexes(&self) -> bool {
        self.bond != Bond::Thin && !self.is_thrifty && self.feeding.as_ref().is_some_and(|feeding| !feeding.is_lean())
    }
}

impl Exchanges {
    pub(super) fn has_annex_due(&mut self, log: &Log, id: LinkId) -> bool {
        self.get_mut(&id).is_some_and(|it| it.takes_annexes() && it.annexes.next(log, &it.scope).is_some())
    }

    pub(super) fn next_annex(&mut self, cx: &mut Context, log: &Log, id: LinkId) -> Option<Message> {
        let exchange = self.get_mut(&id).filter(|exchange| exchange.takes_annexes())?;
        let (span, annex, decoded_bytes) = std::iter::from_fn(|| exchange.annexes.take_next(log, &exchange.scope))
            .find_map(|(offset, span)| {
                let stored = cx.disk.get(Table::Segments, &offset.to_be_bytes())?;
                Some((span, annex_of(&stored, &log.checks)?, stored.len()))
            })?;
        exchange.annexes.decoded_bytes += decoded_bytes;
        if exchange.annexes.decoded_bytes >= DECODED_BYTES_A_STEP {
            (exchange.annexes.decoded_bytes, exchange.annexes.paused_until) = (0, cx.now + Millis(1));
            cx.timers.set(Timer::Paced(id), exchange.annexes.paused_until);
        }
        self.start_load(id, Load::Annex(span), annex, 0)
    }
}
