//! Noticing that a device has signed two histories, and bringing the replicas to agree again.
//!
//! Only a modified program does that. Two updates under one id are [`rivals`]. Two entries for one position make a
//! *forked* stream, which the first device to notice proves to all others in a notice, and which is mended by
//! [`copying`]. Either way the status names the device, so that people can revoke it.

mod copying;
mod rivals;
#[cfg(test)]
mod tests;
mod tips;

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::Fork;
use floodline_custody::notices::fork_proof as proof;
use floodline_disk::{Disk, Table};
use floodline_record::{Body, DeviceId, RecordId, UpdateId};

pub(crate) use self::copying::Copier;
pub(crate) use self::proof::ForkProof;
use self::proof::History;
pub(crate) use self::rivals::{compare_repeats, stand_ins_due};
pub(crate) use self::tips::{Compared, Tips};
use crate::Millis;
use crate::bodies::{BodyStore, Bundle};
use crate::context::Context;
use crate::districts::disputes;
use crate::gossip::state::GossipState;
use crate::link::fault::Fault;
use crate::log::{Log, Sealed, Segment};
use crate::membership::Membership;
use crate::storage::rows::{Rows, decode, encode};
use crate::timers::Timer;
use crate::version::{Position, Span, Stream};

/// Begins the key of each such device's row, which lists the records that are known to be affected.
const FORKED: &[u8] = b"forked ";
/// Begins the key of the row of each proof that has yet to go into a notice.
const UNPUBLISHED: &[u8] = b"fork proof ";
/// The row that says how far the repeats in each stream have been compared with their originals. The keys of the other
/// rows that must go if the log is lost start with this too.
pub(crate) const COMPARED: &[u8] = b"compared";
const MAX_RECORDS: usize = 64;
const BETWEEN_STEPS: Millis = Millis::seconds(10);

/// The bodies that are stored for these positions. One that is looked up by its id may be a rival's.
fn bodies_in(disk: &dyn Disk, log: &Log, body_store: &BodyStore, span: Span) -> BTreeMap<UpdateId, Body> {
    let ranges = body_store.bundles.keys().filter(|range| range.span.overlaps(span));
    let bundled = ranges.filter_map(|range| disk.load::<Bundle>(Table::Bundles, &encode(range))?.open()).flatten();
    bundled.chain(log.entry(disk, span.end()).and_then(|it| Some((it.write.update.id, it.write.body?)))).collect()
}

pub(crate) fn review_soon(cx: &mut Context) {
    cx.timers.set(Timer::ReviewForks, cx.now + BETWEEN_STEPS);
}

fn note_fork(disk: &mut dyn Disk, device: DeviceId, records: &[RecordId]) {
    let key = [FORKED, &encode(&device)].concat();
    let mut known: BTreeSet<RecordId> = disk.load(Table::State, &key).unwrap_or_else(|| {
        tracing::warn!(device = device.0, "a device has signed two histories: see `floodline status`");
        BTreeSet::new()
    });
    known.extend(records.iter().take(MAX_RECORDS.saturating_sub(known.len())));
    disk.save(Table::State, &key, &known);
}

fn note_proof(cx: &mut Context, proof: &ForkProof) {
    note_fork(&mut *cx.disk, proof.stream().0.device, &[]);
    cx.disk.save(Table::State, &[UNPUBLISHED, &encode(&proof.stream())].concat(), proof);
    cx.timers.set(Timer::ReviewForks, cx.now);
}

fn note_disputed(cx: &mut Context, membership: &Membership, stream: Stream) {
    note_fork(&mut *cx.disk, membership.signer_of(stream), &[]);
    disputes::note_forked(cx, stream);
}

/// The proofs that this device has found, for streams that no notice speaks of yet.
pub(crate) fn take_unpublished(disk: &mut dyn Disk, gossip: &GossipState) -> Vec<ForkProof> {
    let mut proofs = Vec::new();
    disk.each(Table::State, UNPUBLISHED, |_, proof: ForkProof| proofs.push(proof));
    disk.clear(Table::State, UNPUBLISHED);
    proofs.retain(|proof| gossip.forked_streams().all(|stream| stream != proof.stream()));
    proofs
}

pub(crate) fn known(disk: &dyn Disk, membership: &Membership, gossip: &GossipState) -> Vec<Fork> {
    let mut forks = BTreeMap::from_iter(gossip.forked_streams().map(|stream| (stream.0.device, Vec::new())));
    disk.each(Table::State, FORKED, |key, records| forks.extend(decode(key).map(|it: DeviceId| (it, records))));
    forks.into_iter().map(|(it, records)| Fork { device: it.0, name: membership.name(it), records }).collect()
}

/// Whether a segment puts other writes than the log does at some positions that both have.
fn has_other_writes(disk: &dyn Disk, log: &Log, segment: &Segment) -> bool {
    let (span, mut differs) = (segment.span, false);
    log.visit(disk, Span { last: span.last.min(log.vector().get(span.stream)), ..span }, |n, had| {
        differs |= segment.updates[(n - span.first) as usize].id != had.id;
    });
    differs
}

/// Checks that a verified segment, which the log is about to take, goes on from the last entry that the log has.
pub(crate) fn check_continuity(cx: &mut Context, log: &Log, membership: &Membership, segment: &Segment, bytes: &[u8]) {
    let Some(sealed) = decode::<Sealed>(bytes) else { return };
    let (disk, stream) = (&*cx.disk, sealed.span.stream);
    let (last, signer) = (Position { stream, n: log.vector().get(stream) }, membership.signer_of(stream));
    // The hub's signature on the entry before the segment is over the hash that the segment must start from.
    let previous = Position { stream, n: sealed.span.first - 1 };
    let is_broken = log.proof_at(disk, previous).is_some_and(|earlier| {
        earlier.verify_positions_by(signer, membership, previous, sealed.proof.before) == Err(Fault::Forged)
    });
    // A core has no signature of its hub's, so it shows a fork and cannot prove it to others.
    let is_unproved = !sealed.form.is_whole() || log.has_core_at(last) || log.has_core_at(previous);
    let follows_another_core = log
        .core_ending_at(previous)
        .and_then(|_| log.head_at(disk, previous))
        .is_some_and(|head| head != sealed.proof.before);
    if is_unproved && (is_broken || follows_another_core || (previous < last && has_other_writes(disk, log, segment))) {
        note_disputed(cx, membership, stream);
    } else if (is_broken || previous < last)
        && sealed.form.is_whole()
        && let Some(own) = History::ending_at(disk, log, last)
        && let Some(proof) = ForkProof::of(own, History::of(&sealed, segment))
    {
        note_proof(cx, &proof);
    }
}
