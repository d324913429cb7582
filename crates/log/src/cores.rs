//! A *core* is a segment without its writers' signatures and its bodies' digests, in about half the bytes.
//!
//! A segment becomes a core when it leaves its district, or crosses a pass that may be full. Two devices of different camps
//! sign it as its *vouchers*, each having checked every signature in it. A core has its segment's positions and
//! dependencies, so a log admits either form. See journal/cores.md.

use std::sync::Arc;

use floodline_context::fault::Fault;
use floodline_context::rows::{decode, encode};
use floodline_context::version::{HighWaterMarks, Position, Span, VersionVector};
use floodline_disk::{Disk, Table};
use floodline_fleet::{DistrictId, Enrolment, Signature};
use floodline_membership::{Membership, Site};
use floodline_record::{Coder, DeviceId, Digest, Digests, Update};
use serde::{Deserialize, Serialize};

use super::form::Form;
use super::{Chain, Item, Log, Offset, Proof, Sealed, Segment};
use crate::seen::Seen;

const VOUCHER: &str = "voucher";

/// What a core says of its segment, beyond the fields that the two share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Origin {
    /// The district that keeps the segment and its bodies, unless a border carrier does.
    district: Option<DistrictId>,
    /// The stream's chain after the segment, which the next one must start from.
    head: Chain,
    /// The indexes of the updates that are their writers' first.
    firsts: Vec<u32>,
    /// What its writers signed that they depend on, unless the core's needs or its own updates plainly include that. Every log
    /// checks it, so a hub cannot have a write shown before its past.
    past: Seen,
}

/// The first voucher's word. It goes with a whole segment to the device that will be the second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Voucher {
    district: Option<DistrictId>,
    device: DeviceId,
    signature: Signature,
}

/// What a core has in place of its writers' signatures. The first voucher's signature takes the place of the hub's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vouchers {
    origin: Origin,
    pub devices: [DeviceId; 2],
    second_signature: Signature,
}

/// Where a device that may vouch is based. A shelter can enrol devices of its own, so those may not.
fn site_of_voucher(membership: &Membership, device: DeviceId) -> Option<Site> {
    let certificate = membership.certificate(device).filter(|it| it.sponsor().is_none())?;
    Some(Site::of(&certificate.claims))
}

/// Whether two devices' word makes a core. They must be of different camps, since one theft can take several of a camp's.
pub fn may_vouch(membership: &Membership, [first, second]: [DeviceId; 2]) -> bool {
    site_of_voucher(membership, first).zip(site_of_voucher(membership, second)).is_some_and(|(one, other)| one != other)
}

/// The device whose word a stored segment carries, if that word says that `district` keeps the segment. It is not checked.
pub fn endorser_of(stored: &[u8], district: Option<DistrictId>) -> Option<DeviceId> {
    let Sealed { form: Form::Endorsed(first), .. } = decode(stored)? else { return None };
    (first.district == district).then_some(first.device)
}

/// An update as a core has it.
pub fn without_digest(update: &Update) -> Update {
    Update { body: update.body.and(Some(Digest::OMITTED)), ..update.clone() }
}

/// The packed updates of a core.
pub(super) fn pack_without_digests<'a>(updates: impl IntoIterator<Item = &'a Update>) -> Vec<u8> {
    Coder::default().encode(&Vec::from_iter(updates.into_iter().map(without_digest)), Digests::Omitted)
}

/// What both vouchers sign. It covers the updates and not their packed bytes, so it does not depend on the coder.
fn statement(segment: &Segment, before: Chain, origin: &Origin) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&encode(&(segment.span, &segment.needs, before, origin)));
    segment.updates.iter().for_each(|update| _ = hasher.update(&encode(&without_digest(update))));
    *hasher.finalize().as_bytes()
}

impl Origin {
    fn new(segment: &Segment, district: Option<DistrictId>, head: Chain) -> Self {
        let firsts = (0..).zip(&segment.updates).filter(|(_, update)| segment.firsts.contains(&update.id));
        let (mut past, mut inside, span) = (segment.past.clone(), HighWaterMarks::default(), segment.span);
        segment.updates.iter().for_each(|update| inside.add(update.id));
        past.base.retain(|stream, n| n > segment.needs.get(stream) && (stream != span.stream || n >= span.last));
        past.updates = past.updates.beyond(&inside);
        Self { district, head, firsts: firsts.map(|(index, _)| index).collect(), past }
    }
}

impl Voucher {
    fn sign(me: &Enrolment, statement: &[u8; 32], origin: &Origin) -> Self {
        let signature = me.secret.sign(VOUCHER, statement);
        Self { district: origin.district, device: me.certificate.claims.device, signature }
    }
}

impl Vouchers {
    pub fn head(&self) -> Chain {
        self.origin.head
    }

    pub fn district(&self) -> Option<DistrictId> {
        self.origin.district
    }

    /// What the core's writers depend on, for a link that sends it in a shorter form.
    pub(super) fn past_mut(&mut self) -> &mut Seen {
        &mut self.origin.past
    }

    /// The first voucher's word, given the signature that the core has in place of its hub's.
    pub(super) fn first(&self, signature: Signature) -> Voucher {
        Voucher { district: self.origin.district, device: self.devices[0], signature }
    }

    /// The contents of the core that has these vouchers. Nothing if they do not fit its span.
    pub(super) fn open(&self, span: Span, needs: VersionVector, updates: Vec<Update>) -> Option<Segment> {
        let firsts = self.origin.firsts.iter().map(|&index| Some(updates.get(index as usize)?.id));
        let firsts = firsts.collect::<Option<_>>().filter(|_| span.length() == Some(updates.len()))?;
        // No signature covers a digest, so none may be believed.
        let has_no_digest = updates.iter().all(|update| update.body.is_none_or(|digest| digest == Digest::OMITTED));
        let past = self.origin.past.clone();
        has_no_digest.then(|| Segment { firsts, past, cut: vec![span], ..Segment::new(span, needs, &[], updates) })
    }

    pub(super) fn verify(&self, sealed: &Sealed, core: &Segment, membership: &Membership) -> Result<(), Fault> {
        let statement = statement(core, sealed.proof.before, &self.origin);
        for (&device, signature) in self.devices.iter().zip([&sealed.proof.signature, &self.second_signature]) {
            membership.verify(device, VOUCHER, &statement, signature)?;
        }
        if may_vouch(membership, self.devices) && sealed.runs.is_empty() { Ok(()) } else { Err(Fault::Forged) }
    }
}

impl Segment {
    /// Whether it is the core of a camp's segment.
    pub fn is_core(&self) -> bool {
        self.cut == [self.span]
    }

    /// If it is a core, which has these `bytes`.
    pub(super) fn vouchers(&self, bytes: &[u8]) -> Option<Vouchers> {
        let Sealed { form: Form::Core(vouchers), .. } = self.is_core().then(|| decode(bytes))?? else { return None };
        Some(vouchers)
    }

    /// Whether it is a whole segment, with these `bytes`, of which the sender means only the core to be kept.
    pub fn is_vouched(&self, bytes: &[u8]) -> bool {
        self.cut.is_empty() && matches!(decode(bytes), Some(Sealed { form: Form::Vouched(_), .. }))
    }

    /// Adds this device's word to the `bytes` of a whole segment that it has verified, and that `district` keeps.
    pub fn vouch(
        &self,
        bytes: &[u8],
        me: &Enrolment,
        district: Option<DistrictId>,
        form: fn(Voucher) -> Form,
    ) -> Option<Vec<u8>> {
        let sealed: Sealed = decode(bytes).filter(|_| self.cut.is_empty())?;
        let origin = Origin::new(self, district, sealed.head_after(self));
        let word = Voucher::sign(me, &statement(self, sealed.proof.before, &origin), &origin);
        Some(encode(&Sealed { form: form(word), ..sealed }))
    }

    /// Makes the core of a whole segment that this device has verified, if its `bytes` have a first voucher's true word.
    pub fn countersign(&self, bytes: &[u8], me: &Enrolment, membership: &Membership) -> Option<Vec<u8>> {
        let sealed: Sealed = decode(bytes)?;
        let (Form::Endorsed(first) | Form::Vouched(first)) = &sealed.form else { return None };
        let before = sealed.proof.before;
        let prepare = || {
            let origin = Origin::new(self, first.district, sealed.head_after(self));
            let statement = statement(self, before, &origin);
            membership.verify(first.device, VOUCHER, &statement, &first.signature)?;
            Ok::<_, Fault>((origin, statement, pack_without_digests(self.updates.iter().map(Arc::as_ref))))
        };
        let (origin, statement, packed) =
            Arc::unwrap_or_clone(membership.checks.once(&[b"core", bytes], prepare).ok()?);
        Some(self.core([first, &Voucher::sign(me, &statement, &origin)], before, origin, packed))
    }

    /// A core of these contents, whatever they are, for whoever has two devices' keys: the lab, or a test's thieves.
    pub fn vouched_by(
        &self,
        devices: &[Enrolment; 2],
        district: Option<DistrictId>,
        [before, head]: [Chain; 2],
    ) -> Vec<u8> {
        let origin = Origin::new(self, district, head);
        let statement = statement(self, before, &origin);
        let vouchers = devices.each_ref().map(|device| Voucher::sign(device, &statement, &origin));
        self.core(vouchers.each_ref(), before, origin, pack_without_digests(self.updates.iter().map(Arc::as_ref)))
    }

    fn core(&self, [first, second]: [&Voucher; 2], before: Chain, origin: Origin, packed: Vec<u8>) -> Vec<u8> {
        encode(&Sealed {
            span: self.span,
            needs: self.needs.clone(),
            proof: Proof { before, signature: first.signature },
            runs: Vec::new(),
            packed,
            form: Form::Core(Vouchers {
                origin,
                devices: [first.device, second.device],
                second_signature: second.signature,
            }),
        })
    }
}

impl Log {
    /// The cores that have a part of `span`, in the order of their ends.
    pub(super) fn cores_in(&self, span: Span) -> impl Iterator<Item = (Offset, Span)> + '_ {
        self.overlapping_in(&self.cores, span)
    }

    /// Whether the log has the summary at that position as a core.
    pub fn has_core_at(&self, position: Position) -> bool {
        self.cores_in(position.into()).next().is_some()
    }

    /// The district that keeps the segment with that position, if the log has its core and no border carrier keeps it.
    pub fn home_of_core(&self, position: Position) -> Option<DistrictId> {
        let (_, span) = self.cores_in(position.into()).next()?;
        self.core_homes.iter().find(|(_, ends)| ends.contains(&span.end())).map(|(&home, _)| home)
    }

    /// The core whose last position is `end`.
    pub fn core_ending_at(&self, end: Position) -> Option<Offset> {
        self.cores.get(&end).copied()
    }

    /// The stream's chain after the core or the whole segment whose last position is `end`.
    pub fn head_at(&self, disk: &dyn Disk, end: Position) -> Option<Chain> {
        let offset = self.core_ending_at(end).or_else(|| self.camp_segment_ending_at(end))?;
        let bytes = disk.get(Table::Segments, &offset.to_be_bytes())?;
        let head = || match decode(&bytes)? {
            Sealed { form: Form::Core(vouchers), .. } => Some(vouchers.head()),
            whole => Some(whole.head_after(&*self.contents(disk, offset)?)),
        };
        self.checks.once(&[b"head", &bytes], || head().ok_or(())).ok().map(|head| *head)
    }

    /// Whether every summary in `span` is on the disk, in a segment or in a core.
    pub fn has_summaries(&self, span: Span) -> bool {
        let mut next = Position { stream: span.stream, n: span.first };
        while let Some((_, held)) = self.holder_of(next) {
            if held.last >= span.last {
                return true;
            }
            next.n = held.last + 1;
        }
        false
    }

    /// The item that has the summary at that position: a segment or an entry if there is one, and otherwise a core.
    pub fn holder_of(&self, position: Position) -> Option<(Offset, Span)> {
        self.overlapping(position.into()).next().or_else(|| self.cores_in(position.into()).next())
    }

    /// The items that are not cores.
    pub fn signed_items(&self) -> impl DoubleEndedIterator<Item = (Offset, &Item)> {
        self.items_from(0).filter(|(_, item)| !item.is_core())
    }

    /// The core that a whole segment makes needless, since it has the same positions and updates.
    pub(super) fn core_of(&self, disk: &dyn Disk, segment: &Segment) -> Option<Offset> {
        let offset = *self.cores.get(&segment.span.end())?;
        let core = self.contents(disk, offset).filter(|core| core.span == segment.span)?;
        let is_same = core.updates.iter().zip(&segment.updates).all(|(copy, original)| copy.is_copy_of(original));
        (is_same && core.needs == segment.needs).then_some(offset)
    }
}
