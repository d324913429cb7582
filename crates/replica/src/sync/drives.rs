//! Freight: what a contact would carry, in a form that can be put on a drive.
//!
//! Each piece proves itself, and is checked as a peer's would be. A drive makes no pledge, so neither loading one
//! nor losing one changes what is custodied.

use std::collections::BTreeSet;
use std::ops::AddAssign;
use std::sync::Arc;

use floodline_disk::{Disk, Table};
use floodline_fleet::{PublicKey, Role};
use floodline_membership::erasures::Step;
use floodline_record::{DeviceId, UpdateId};
use serde::{Deserialize, Serialize};

use crate::bodies::{BodyStore, Bundle, Provenance};
use crate::custody::holdings::{BodyRange, Lane};
use crate::districts::Surroundings;
use crate::gossip::state::{self, GossipState, Notice, Topic};
use crate::inventory::{Content, CopyKind, Label, Location, Possession};
use crate::link::LOCAL;
use crate::link::fault::Fault;
use crate::link::message::{Load, Offer, Urgency};
use crate::log::indexed::IndexedLog;
use crate::log::{Handed, Segment, forks, write_proofs};
use crate::membership::Membership;
use crate::membership::rulings::{Ruled, Ruling};
use crate::repair::{Giver, restored_writes, spent};
use crate::storage::eviction::Use;
use crate::storage::log_holes;
use crate::storage::rows::{decode, encode, number_in};
use crate::timers::Timer;
use crate::version::{Span, VersionVector};
use crate::{Millis, Replica, doubts};

/// About how much one call loads.
const LOAD_BYTES: usize = 512 << 10;

/// One piece. The same thing makes the same bytes on every device.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Freight(#[serde(with = "serde_bytes")] Vec<u8>);

impl Freight {
    pub(crate) fn of_write(handed: Handed) -> Self {
        Piece::Write(Box::new(handed)).into()
    }

    pub(crate) fn of_segment(span: Span, sealed: Vec<u8>) -> Self {
        Piece::Segment(span, sealed).into()
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// Whether it has certificates or a ruling.
    pub fn is_about_the_membership(&self) -> bool {
        matches!(decode(&self.0), Some(Piece::Notice(notice)) if notice.pin.0.is_about_the_membership())
    }

    /// The revocation that it claims to be. That is checked only when it is taken in.
    pub fn revocation(&self) -> Option<Ruled> {
        let Piece::Notice(notice) = decode(&self.0)? else { return None };
        let Topic::Ruling(ruling) = notice.pin.0 else { return None };
        let ruling = ruling.with(notice.stamp());
        ruling.against().filter(|&(_, revoked)| revoked).map(|_| Ruled { ruling, by: notice.pin.1 })
    }

    /// The rulings that it annuls, if it has the signature of the fleet's `root` key.
    pub fn annuls(&self, root: &PublicKey) -> Vec<Ruled> {
        let Some(Piece::Notice(notice)) = decode(&self.0) else { return Vec::new() };
        match notice.read() {
            Some(state::Content::Annulment(annulment)) if annulment.is_genuine(root) => annulment.rulings,
            _ => Vec::new(),
        }
    }

    /// Whether it has any part of a write, or a notice that nobody would make again. Other pieces are soon out of date.
    pub fn is_durable(&self) -> bool {
        match decode(&self.0) {
            Some(Piece::Notice(notice)) => notice.pin.0.is_durable(),
            Some(Piece::Report(..)) => false,
            _ => true,
        }
    }
}

/// Drives hold this encoding, so new kinds go at the end.
#[derive(Serialize, Deserialize)]
enum Piece {
    Notice(Arc<Notice>),
    Segment(Span, #[serde(with = "serde_bytes")] Vec<u8>),
    Bundle(BodyRange, #[serde(with = "serde_bytes")] Vec<u8>),
    /// A whole write that the log may lack.
    Write(Box<Handed>),
    /// A body that was fetched on its own.
    Body(UpdateId, #[serde(with = "serde_bytes")] Vec<u8>),
    /// A shelter's answer to the inquiry with this asker and number.
    Report(DeviceId, u32, #[serde(with = "serde_bytes")] Vec<u8>),
    /// A bundle whose segment its loader has lost, so that the drive is whole without that segment.
    OrphanBundle(BodyRange, #[serde(with = "serde_bytes")] Vec<u8>),
}

impl Piece {
    /// The device whose signature is on the outside of it.
    fn signer(&self, membership: &Membership) -> Option<DeviceId> {
        match self {
            Self::Notice(notice) => Some(notice.pin.1),
            Self::Segment(span, _)
            | Self::Bundle(BodyRange { span, .. }, _)
            | Self::OrphanBundle(BodyRange { span, .. }, _) => Some(membership.signer_of(span.stream)),
            Self::Write(handed) => Some(handed.write.update.id.writer.device),
            Self::Body(..) | Self::Report(..) => None,
        }
    }
}

impl From<Piece> for Freight {
    fn from(piece: Piece) -> Self {
        Self(encode(&piece))
    }
}

/// How far loading has got. The default is the start.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Bookmark(Next);

/// The device goes on working between calls.
#[derive(Clone, Default, Serialize, Deserialize)]
enum Next {
    #[default]
    Start,
    /// With the ends of the segments that the device had when the last of them was loaded.
    Copies(Location, VersionVector),
    Receipts,
}

/// Who stands behind some pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// This device loaded them, so they fitted on its disk once.
    Own,
    /// A device that is not revoked had accepted them, or a person vouches for them.
    Trusted,
    /// Anybody may have loaded them, so whatever a revoked device has signed is left out.
    Unknown,
}

/// Tells one box of a drive from all others, even those with the same contents.
pub type BoxId = [u8; 16];

/// Some pieces to take in.
#[derive(Serialize, Deserialize)]
pub struct Consignment {
    pub freight: Vec<Freight>,
    pub source: Source,
    /// Whether the drive's segments have all been tried. Until then, a write that one of them may have counts as early,
    /// so that it is not placed a second time. So does the confirmation of an erasure, which a later box may undo.
    pub after_segments: bool,
    /// Boxes are never changed or removed, so a drive that has this one has all that this drive has now.
    pub last_box: BoxId,
}

#[derive(Serialize, Deserialize)]
pub struct Loaded {
    pub freight: Vec<Freight>,
    pub next: Option<Bookmark>,
}

/// What became of some pieces. Those that the device already had are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unloaded {
    pub new: u64,
    /// They depend on something that has not come.
    pub early: u64,
    pub no_room: u64,
    /// They were garbled, or falsely signed.
    pub refused: u64,
    /// A revoked device signed them, and nobody else vouches for them.
    pub revoked: u64,
}

impl AddAssign for Unloaded {
    fn add_assign(&mut self, more: Self) {
        self.new += more.new;
        self.early += more.early;
        self.no_room += more.no_room;
        self.refused += more.refused;
        self.revoked += more.revoked;
    }
}

enum Outcome {
    New,
    Had,
    Early,
    NoRoom,
}

fn has_logged(disk: &dyn Disk, log: &IndexedLog, body_store: &BodyStore, handed: &Handed) -> bool {
    let update = &handed.write.update;
    log.heads().has(update.id) && (update.body.is_none() || body_store.has_body(disk, update.id))
}

/// A device whose disk is full cannot seal its log, so each loose entry goes as a segment of its own, and then a bundle.
pub(crate) fn pieces_of(content: Content) -> Vec<Freight> {
    let piece = match content {
        Content::Write(handed) => Piece::Write(handed),
        Content::Segment(span, bytes) => Piece::Segment(span, bytes),
        Content::Bundle(body_range, bytes) => Piece::Bundle(body_range, bytes),
        Content::Text(id, bytes) => Piece::Body(id, bytes),
        Content::Entry(entry) => {
            let (span, entries) = (entry.position.into(), [*entry]);
            let segment = Piece::Segment(span, Segment::seal_next(&entries).1);
            let bundles =
                Bundle::wrap_entries(&entries).into_iter().map(|it| Piece::Bundle(it.body_range, encode(&it)));
            return [segment].into_iter().chain(bundles).map(Freight::from).collect();
        }
    };
    vec![piece.into()]
}

/// Nothing, if its segment and its bundle will be loaded. Only a shelter is sure to keep both until then, with
/// every segment that they depend on.
fn load_write(
    disk: &dyn Disk,
    role: Role,
    log: &IndexedLog,
    body_store: &BodyStore,
    handed: Handed,
) -> Option<Freight> {
    let is_logged = role == Role::Shelter && has_logged(disk, log, body_store, &handed);
    (!is_logged).then(|| Freight::of_write(handed))
}

fn notices(gossip: &GossipState, about_the_membership: bool) -> impl Iterator<Item = Freight> {
    let pins = gossip.versions(about_the_membership).into_keys();
    pins.filter_map(|pin| Some(Piece::Notice(gossip.get(pin)?.clone()).into()))
}

/// Nothing if the piece is no segment, or cannot be verified.
pub(crate) fn segment_in(membership: &Membership, piece: &Freight) -> Option<Arc<Segment>> {
    let Piece::Segment(_, bytes) = decode(&piece.0)? else { return None };
    Segment::verify(&bytes, membership).ok()
}

fn is_from_revoked(log: &IndexedLog, membership: &Membership, piece: &Piece) -> bool {
    match piece {
        // Summaries that have been accepted vouch for their bodies.
        Piece::Bundle(body_range, _) | Piece::OrphanBundle(body_range, _) if log.retains(body_range.span) => false,
        // It has the coordinator's own signature.
        Piece::Notice(notice) if matches!(notice.pin.0, Topic::Ruling(Ruling::Annulled(_))) => false,
        _ => piece.signer(membership).is_some_and(|signer| membership.is_revoked(signer)),
    }
}

impl Replica {
    /// Some of what this device holds. Use it only after the next `poll` has succeeded.
    pub fn load(&mut self, from: Bookmark) -> Loaded {
        if !self.is_read_only {
            crate::repair::AloneSince::end(&mut *self.cx.disk);
        }
        let (mut freight, mut bytes, mut next) = (Vec::new(), 0, Some(from.0));
        while let Some(at) = next.take_if(|_| bytes < LOAD_BYTES) {
            let before = freight.len();
            next = self.load_next(at, &mut freight);
            bytes += freight[before..].iter().map(|piece| piece.0.len()).sum::<usize>();
        }
        Loaded { freight, next: next.map(Bookmark) }
    }

    fn load_next(&mut self, at: Next, freight: &mut Vec<Freight>) -> Option<Next> {
        Some(match at {
            Next::Start => {
                freight.extend(notices(&self.gossip, true));
                Next::Copies(Location::START, VersionVector::default())
            }
            Next::Copies(from, mut loaded) => {
                if from.kind <= CopyKind::Segment {
                    // A segment is not loaded ahead of a loose entry that it depends on.
                    if !self.is_read_only && self.cx.disk.bytes(Table::Loose) > 0 {
                        self.seal_all();
                        self.sealer.finish(crate::camp::sealer::parts!(self));
                    }
                    loaded = self.log.vector().clone();
                    self.orphans.spans().for_each(|span| loaded.raise(span.stream, span.last));
                }
                let Some((at, content)) = self.inventory().next(from) else { return Some(Next::Receipts) };
                if spent::is_spent(&content, &self.orphans, self.stranded(), &self.body_store) {
                    return Some(Next::Copies(at.successor(), loaded));
                }
                let disk = &*self.cx.disk;
                let write = |handed| load_write(disk, self.me.role, &self.log, &self.body_store, handed);
                match content {
                    Content::Write(handed) => freight.extend(write(*handed)),
                    // It came after the segments had been loaded, and is of no use without its own.
                    Content::Bundle(BodyRange { span, .. }, _) if !loaded.has(span) && self.log.retains(span) => {}
                    // A taker that has the segment may have no other way to its bodies.
                    Content::Bundle(body_range, bytes)
                        if spent::has_lost_segment(body_range, &self.orphans, &self.log) =>
                    {
                        freight.push(Piece::OrphanBundle(body_range, bytes).into());
                    }
                    content => freight.extend(pieces_of(content)),
                }
                // The gap before an orphan may never be filled, so its writes go singly too.
                if at.kind == CopyKind::Segment
                    && self.orphans.has_segment(number_in(&at.key))
                    && let Some(segment) = write_proofs::segment_at(disk, number_in(&at.key))
                {
                    let writes = self.pasts.unseal(disk, &self.membership, &self.body_store, &self.orphans, segment);
                    freight.extend(writes.into_iter().filter(|it| !it.write.lacks_its_body()).filter_map(write));
                }
                Next::Copies(at.successor(), loaded)
            }
            Next::Receipts => {
                if !self.is_read_only {
                    self.publish_holdings();
                    self.close_inquiry();
                }
                let reports = self.answers.reports(&*self.cx.disk);
                freight.extend(reports.map(|(asker, number, signed)| Piece::Report(asker, number, signed).into()));
                // Devices may have joined since the start, and signed some of what has been loaded.
                freight.extend(notices(&self.gossip, true).chain(notices(&self.gossip, false)));
                return None;
            }
        })
    }

    /// Takes in what it lacks and has room for. Nothing, if this is a handheld that keeps no log.
    pub fn unload(&mut self, consignment: &Consignment) -> Option<Unloaded> {
        if self.me.role == Role::Handheld && !self.keeper {
            return None;
        }
        let (mut unloaded, source) = (Unloaded::default(), consignment.source);
        if source != Source::Own && !consignment.freight.is_empty() {
            self.repair_wait.note_anothers_freight();
        }
        for piece in &consignment.freight {
            let piece = decode::<Piece>(&piece.0);
            if let Some(Piece::Notice(notice)) = &piece {
                self.admit_author(notice);
                // Others ignore its receipts while those are below one from a disk that it has lost.
                if matches!(notice.pin, (Topic::Holdings(_), author) if author == self.me.device)
                    && notice.version > self.gossip.version(notice.pin)
                    && !self.is_read_only
                    && notice.is_signed_with(&self.me.signing_key)
                    && let Some(remembered) = notice.read()
                {
                    self.outbid(notice.pin.0, notice.version, remembered);
                }
            }
            if let Some(Piece::Segment(span, bytes)) = &piece
                && self.log.floor().has(*span)
                && self.hub.has_refused_any_of(&self.log)
                && let Ok(segment) = Segment::verify(bytes, &self.membership)
            {
                let in_segment = |writes: &BTreeSet<_>| {
                    let found =
                        segment.camp_positions().zip(&segment.updates).filter(|(_, it)| writes.contains(&it.id));
                    found.map(|(position, it)| (it.id, Lane::of(it), position)).collect()
                };
                let spread = self.hub.take_refused_and_spread(&self.gossip, &self.membership, in_segment);
                spread.into_iter().for_each(|(member, id, lane, at)| self.report_placed(Some(member), id, lane, at));
            }
            let outcome = match piece {
                Some(piece) if self.has_piece(&piece) => Ok(Outcome::Had),
                // Another device may have put its segment on the drive. If none has, it is of no use here.
                Some(Piece::OrphanBundle(body_range, _)) if !self.log.retains(body_range.span) => {
                    Ok(if consignment.after_segments { Outcome::Had } else { Outcome::Early })
                }
                Some(piece) if source == Source::Unknown && is_from_revoked(&self.log, &self.membership, &piece) => {
                    Err(Fault::Revoked)
                }
                // Any box may have its undo, and a peer that was passed the confirmation meanwhile would make it final.
                Some(Piece::Notice(notice))
                    if matches!(notice.pin.0, Topic::Erasure(_, Step::Confirmed)) && !consignment.after_segments =>
                {
                    Ok(Outcome::Early)
                }
                Some(Piece::Notice(notice)) => self.unload_notice(notice),
                Some(Piece::Segment(span, bytes)) => self.unload_segment(span, &bytes, source),
                Some(Piece::Bundle(body_range, bytes) | Piece::OrphanBundle(body_range, bytes)) => {
                    self.unload_bundle(body_range, &bytes, source)
                }
                Some(Piece::Write(_)) if !consignment.after_segments => Ok(Outcome::Early),
                Some(Piece::Write(handed)) => self.unload_write(*handed),
                Some(Piece::Body(id, bytes)) => self.unload_body(id, &bytes, source),
                // It has no part of any write, so it is not counted. One that does not fit is still asked for.
                Some(Piece::Report(asker, number, signed)) => {
                    let offer = Offer::new(Urgency::Asked, Load::Report(asker, number), signed.len() as u32);
                    self.fetch_requests.review_soon(&mut self.cx);
                    self.receive_answer(offer, &signed, None).map(|_| Outcome::Had)
                }
                None => Err(Fault::Garbled),
            };
            match outcome {
                Ok(Outcome::Had) => {}
                Ok(Outcome::New) => unloaded.new += 1,
                Ok(Outcome::Early) | Err(Fault::UnknownSigner) => unloaded.early += 1,
                Ok(Outcome::NoRoom) => unloaded.no_room += 1,
                Err(Fault::Revoked) => unloaded.revoked += 1,
                Err(_) => unloaded.refused += 1,
            }
        }
        if unloaded.new > 0 {
            doubts::note_drive_begun(&mut *self.cx.disk, &consignment.last_box);
            self.note_unloaded();
            if source == Source::Own {
                self.past.note_lost_disk(&mut self.cx, self.me.role);
            }
        }
        Some(unloaded)
    }

    /// Takes in a piece from a device whose disk is full. One that cannot be used must not hold up the rest.
    pub(crate) fn unload_handed_over(&mut self, piece: &Freight) {
        let outcome = match decode::<Piece>(&piece.0) {
            Some(piece) if self.has_piece(&piece) => Ok(Outcome::Had),
            Some(Piece::Segment(span, bytes)) => self.unload_segment(span, &bytes, Source::Trusted),
            Some(Piece::Bundle(body_range, bytes)) => self.unload_bundle(body_range, &bytes, Source::Trusted),
            Some(Piece::Write(handed)) => self.unload_write(*handed),
            Some(Piece::Body(id, bytes)) => self.unload_body(id, &bytes, Source::Trusted),
            _ => Err(Fault::Garbled),
        };
        match outcome {
            Ok(Outcome::New) => self.note_unloaded(),
            Ok(_) => {}
            Err(fault) => tracing::debug!("skipped part of a handover: {fault}"),
        }
    }

    fn note_unloaded(&mut self) {
        self.exchanges.invalidate_offers();
        self.fetch_requests.review_soon(&mut self.cx);
        self.cx.timers.set(Timer::PublishHoldings, self.cx.now + Millis::seconds(1));
    }

    /// All of a drive has been tried. `whole` has its boxes, unless some of it was left out for any reason.
    pub fn finish_unloading(&mut self, whole: Option<&[BoxId]>) {
        doubts::note_drive_ended(&mut *self.cx.disk, whole);
        let has_anothers_freight = self.repair_wait.take_anothers_freight();
        if whole.is_some() {
            self.witness.note_whole_drive(&self.exchanges);
            // The device's own backup may be older than what it has shown.
            if has_anothers_freight && !self.is_read_only {
                self.settle_past(Giver::Drive);
            }
        }
        restored_writes::forget_lasting(&mut *self.cx.disk, &self.gossip, &self.membership);
        // The drive may have brought inquiries, and is the only way back to their askers.
        if self.log.index().is_complete() && !self.past.is_behind(self.log.vector()) && !self.is_read_only {
            let (budget, disk) = (self.budget(), &mut *self.cx.disk);
            self.answers.report_on_all(disk, budget, &self.enrolment, &self.log, &self.gossip, &self.membership);
        }
    }

    /// Whether the piece would add nothing.
    fn has_piece(&self, piece: &Piece) -> bool {
        let label = match piece {
            Piece::Notice(notice) => {
                let (topic, author) = notice.pin;
                // A receipt of its own would have the device wait for what the drive lacks, with nobody to bring it.
                let is_void = (author == self.me.device && !topic.is_durable())
                    || (self.membership.is_revoked(author) && !topic.is_about_the_membership());
                // Its own versions start again on a new disk, so an earlier one may have positions that it lacks.
                let may_add = notice.pin == (Topic::Positions, self.me.device);
                return is_void || (notice.version <= self.gossip.version(notice.pin) && !may_add);
            }
            &Piece::Segment(span, _)
                if log_holes::wants_again(self.me.role, &self.membership, &self.gossip, &self.log, self.room, span) =>
            {
                return false;
            }
            Piece::Segment(span, bytes) => Label::of_segment(*span, bytes),
            &Piece::Bundle(body_range, _) | &Piece::OrphanBundle(body_range, _) => Label::Bundle(body_range),
            Piece::Write(handed) => handed.as_ref().into(),
            &Piece::Body(id, _) => Label::Text(id),
            &Piece::Report(asker, number, _) => {
                return asker != self.me.device || !self.lacks_answer(Load::Report(asker, number));
            }
        };
        self.inventory().possession(label) != Possession::Lacked
    }

    fn unload_notice(&mut self, notice: Arc<Notice>) -> Result<Outcome, Fault> {
        let (pin, version, before) = (notice.pin, notice.version, self.gossip.version(notice.pin));
        if version <= before
            && let Some(state::Content::Positions(old)) = notice.read()
        {
            if notice.is_signed_with(&self.me.signing_key) {
                self.publish(Topic::Positions, &old.with_those_of(self.me.device, &self.gossip));
            }
            return Ok(if self.gossip.version(pin) > before { Outcome::New } else { Outcome::Had });
        }
        self.take_notice(LOCAL, notice)?;
        Ok(match self.membership.get(pin.1) {
            _ if self.gossip.version(pin) >= version => Outcome::New,
            None => Outcome::Early,
            Some(_) => Outcome::Had,
        })
    }

    fn unload_segment(&mut self, span: Span, bytes: &[u8], source: Source) -> Result<Outcome, Fault> {
        let segment = Segment::verify(bytes, &self.membership)?;
        if segment.span != span {
            return Err(Fault::Garbled);
        }
        // A handheld forgets the receipts that would show how far they have got.
        if source == Source::Own && self.me.role != Role::Handheld {
            restored_writes::note(&mut *self.cx.disk, &segment, |update| {
                update.id.writer.device == self.me.device && self.outbox.get(update.id).is_none()
            });
        }
        if self.log.vector().has(span) {
            // The log has had these updates, but their bodies can be taken only with the segment itself.
            return Ok(if self.keep_again(&segment, bytes) { Outcome::New } else { Outcome::NoRoom });
        }
        if !self.log.admits(span, &segment.needs) {
            return Ok(Outcome::Early);
        }
        if !self.make_room_for(
            source.allows(Use::Summaries),
            floodline_index::bytes_to_take(&segment, bytes, self.log.index().is_complete()),
        ) {
            self.backlog.note_no_room(&mut self.cx, None);
            let waited = self.backlog.waited(&self.cx, &self.last_segment);
            if source != Source::Own
                && self.duty.is_sequencing()
                && log_holes::may_pass_over(self.me.role, &self.membership, &self.gossip, waited, span)
                && !log_holes::cache_would_miss(&self.log, &self.cache.cut.vector, span)
            {
                forks::check_continuity(&mut self.cx, &self.log, &self.membership, &segment, bytes);
                let placed = self.hub.members_writes_in(&self.log, &segment);
                self.pass_over(&segment, bytes)?;
                placed
                    .into_iter()
                    .for_each(|(member, id, lane, position)| self.report_placed(Some(member), id, lane, position));
            }
            return Ok(Outcome::NoRoom);
        }
        forks::check_continuity(&mut self.cx, &self.log, &self.membership, &segment, bytes);
        let growth = self.log.add_segment(&mut self.cx, &segment, bytes, &self.membership)?;
        let around = Surroundings { log: &self.log, membership: &self.membership, districts: &self.districts };
        self.stays.note_unloaded(&mut *self.cx.disk, around);
        self.last_segment.restart(&mut self.cx);
        self.backlog.note_room(&mut self.cx, self.room);
        self.log_grew(growth);
        Ok(Outcome::New)
    }

    fn unload_bundle(&mut self, body_range: BodyRange, bytes: &[u8], source: Source) -> Result<Outcome, Fault> {
        if !self.log.retains(body_range.span) {
            return Ok(Outcome::Early);
        }
        // One that is safe elsewhere must not take the room of those further on the drive that are not.
        let holders = self.gossip.holders_of(&self.membership, body_range);
        let is_spare = source != Source::Own && holders.relieve(self.me.role) && holders.is_spread();
        if is_spare && !self.fits(Use::Spare, bytes.len() as u64) {
            return Ok(Outcome::Had);
        }
        let has_room = match source {
            Source::Own => self.make_room_for(source.allows(Use::Carry), bytes.len() as u64),
            _ => {
                self.make_room_for_offer(Offer::new(Urgency::Delivery, Load::Bundle(body_range), bytes.len() as u32), 0)
            }
        };
        // Making room may have let go of its summaries.
        if !has_room || !self.log.retains(body_range.span) {
            return Ok(Outcome::NoRoom);
        }
        let bodies = BodyStore::verify(&*self.cx.disk, &self.log, &self.membership, body_range, bytes)?;
        // Every other holder may be gone, so this device sees to its copies as if it had been written here.
        self.body_store.store_bundle(&mut *self.cx.disk, body_range, bytes, &bodies, Provenance::Native, self.cx.now);
        self.note_bodies(body_range, &bodies, 0);
        Ok(Outcome::New)
    }

    fn unload_write(&mut self, handed: Handed) -> Result<Outcome, Fault> {
        if handed.write.lacks_its_body() {
            let id = handed.write.update.id;
            self.place_bare(handed)?;
            return Ok(if self.log.heads().has(id) { Outcome::New } else { Outcome::Early });
        }
        handed.write.verify(&self.membership)?;
        Ok(if self.take_handed(LOCAL, handed)? { Outcome::New } else { Outcome::NoRoom })
    }

    /// A read checks a body against its summary's digest, so a false one is never shown.
    fn unload_body(&mut self, id: UpdateId, bytes: &[u8], source: Source) -> Result<Outcome, Fault> {
        if !self.make_room_for(source.allows(Use::Carry), bytes.len() as u64) {
            return Ok(Outcome::NoRoom);
        }
        self.take_answer(Load::Body(id), bytes)?;
        // One that cannot be checked is not kept. Its summary, or its writer's certificate, may be still to come.
        let is_kept = self.inventory().possession(Label::Text(id)) == Possession::Held;
        Ok(if is_kept { Outcome::New } else { Outcome::Early })
    }
}

impl Source {
    /// A device's own backup may fill it as far as its own writes may.
    fn allows(self, usual: Use) -> Use {
        if self == Self::Own { Use::OwnWrite } else { usual }
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::Doubt;
    use serde_json::json;

    use super::*;
    use crate::testbed::{Testbed, doubt_about_marks};

    #[test]
    fn only_the_same_drive_finishes_a_take_that_was_interrupted() {
        let mut bed = Testbed::new(&[Role::Shelter, Role::Shelter]);
        bed.create(0, json!({ "name": "Ana Ruiz" }));
        let (freight, last_box) = (bed.devices[0].load(Bookmark::default()).freight, [2; 16]);
        bed.devices[1].unload(&Consignment { freight, source: Source::Trusted, after_segments: true, last_box });
        bed.restart(1, false);
        let mut doubt_after = |whole: Option<&[BoxId]>| {
            bed.devices[1].finish_unloading(whole);
            doubt_about_marks(&mut bed.devices[1])
        };
        assert_eq!(doubt_after(Some(&[[1; 16]])), Some(Doubt::PartOfADrive));
        assert_eq!(doubt_after(None), Some(Doubt::PartOfADrive));
        assert_eq!(doubt_after(Some(&[[1; 16], last_box, [3; 16]])), None);
    }
}

#[cfg(test)]
mod golden {
    use super::*;

    #[test]
    fn a_piece_keeps_its_layout() {
        floodline_golden::assert_layout::<Piece>("drive-piece");
    }
}
