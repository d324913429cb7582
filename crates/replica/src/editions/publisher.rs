//! Drafting editions, and having a second device countersign each.

use std::collections::BTreeMap;

use floodline_disk::Disk;
use floodline_fleet::{DistrictId, SecretKey, Signature};
use floodline_record::{DeviceId, MAX_PACKED, MAX_PACKED_WEIGHT};
use rand_chacha::rand_core::RngCore;

use super::witness::stream_for;
use crate::context::Context;
use crate::log::{Chain, Draft, Item, Log, MAX_CUT_SPANS, Offset};
use crate::membership::Membership;
use crate::timers::Timer;
use crate::version::{Span, Stream, VersionVector};
use crate::{LinkId, Millis};

/// A witness that has not answered by then is passed over. A phone needs about a second for the largest edition.
const WITNESS_ANSWERS_WITHIN: Millis = Millis::seconds(8);
/// A witness that declines usually has an edition on its way here. The wait doubles with each refusal, up to the second.
const ASK_AGAIN_AFTER: (Millis, Millis) = (Millis::seconds(1), Millis::minutes(30));
/// An edition stands for at most this many bytes of segments, so that a small device that is nearly full can take it.
const MAX_SEGMENT_BYTES: u32 = 256 << 10;
/// Ordinary segments shrink by half or more in an edition. Those that take over this many bytes for each update do not.
const BULKY_UPDATE_BYTES: u32 = 1 << 10;
/// So they count this many times, and their edition is no larger than one full segment.
const BULKY_FACTOR: u32 = 4;

/// The items from `from` on that still need an edition, in log order.
pub(super) fn unpublished(log: &Log, from: Offset) -> impl Iterator<Item = (Offset, &Item)> {
    let cuts = log.cuts();
    log.items_from(from)
        .filter(|(_, it)| !cuts.is_of_editions(it.span.stream) && cuts.published(it.span.stream) < it.span.last)
}

/// The longest run of unpublished segments that fits in an edition, and that a witness with the vector `theirs` has too.
fn next_cut(disk: &dyn Disk, log: &Log, from: Offset, common: &VersionVector, theirs: &VersionVector) -> Vec<Span> {
    let (mut cut, mut taken) = (Vec::<Span>::new(), common.clone());
    let (mut count, mut weight, mut bytes) = (0, 0, 0);
    for (_, item) in unpublished(log, from).take_while(|(_, item)| item.sealed && theirs.has(item.span)) {
        let stream = item.span.stream;
        let span = Span { first: taken.get(stream).max(log.cuts().published(stream)) + 1, ..item.span };
        if span.first > span.last {
            continue;
        }
        log.visit(disk, span, |_, update| (count, weight) = (count + 1, weight + update.weight()));
        let is_bulky = item.bytes / (item.span.last - item.span.first + 1) > BULKY_UPDATE_BYTES;
        bytes += item.bytes * if is_bulky { BULKY_FACTOR } else { 1 };
        let fits = count <= MAX_PACKED && weight <= MAX_PACKED_WEIGHT && bytes <= MAX_SEGMENT_BYTES;
        if !cut.is_empty() && (!fits || cut.len() == MAX_CUT_SPANS) {
            break;
        }
        taken.raise(stream, span.last);
        match cut.last_mut() {
            Some(last) if last.stream == stream => last.last = span.last,
            _ => cut.push(span),
        }
    }
    cut
}

/// A stream of this publisher's, the last position that it has signed there, and that edition's hash.
#[derive(Clone, Copy)]
struct Tip {
    stream: Stream,
    last: u32,
    hash: Chain,
}

struct Proposal {
    witness: LinkId,
    draft: Draft,
    expires: Millis,
}

/// Nothing here is stored: a publisher cannot tell a restart from an old disk, so each run begins a new stream.
#[derive(Default)]
pub(super) struct Publisher {
    /// The stream that each witness signs. It is taken out while a draft is with the witness, and is not put back unless
    /// an answer comes: the witness may have signed, and would then sign no other draft for that position.
    tips: BTreeMap<DeviceId, Tip>,
    proposal: Option<Proposal>,
    /// Witnesses that have declined or kept silent: when each may be asked again, and how long that wait is.
    passed_over: BTreeMap<LinkId, (Millis, Millis)>,
}

impl Publisher {
    /// Gives up on a witness that has gone or is silent. Returns whether an answer is still awaited.
    pub fn awaits_witness(&mut self, cx: &mut Context, is_open: impl Fn(LinkId) -> bool) -> bool {
        self.passed_over.retain(|&link, _| is_open(link));
        if let Some(failed) = self.proposal.take_if(|it| cx.now >= it.expires || !is_open(it.witness)) {
            self.pass_over(cx, failed.witness, Millis::minutes(1));
        }
        self.proposal.iter().for_each(|proposal| cx.timers.set(Timer::Editions, proposal.expires));
        self.proposal.is_some()
    }

    fn pass_over(&mut self, cx: &Context, witness: LinkId, at_least: Millis) {
        let last = self.passed_over.get(&witness).map_or(Millis(0), |&(_, wait)| wait);
        let wait = (last + last).clamp(at_least, ASK_AGAIN_AFTER.1);
        self.passed_over.insert(witness, (cx.now + wait, wait));
    }

    pub fn may_ask(&self, cx: &mut Context, witness: LinkId) -> bool {
        let until = self.passed_over.get(&witness).map(|&(until, _)| until).filter(|&until| cx.now < until);
        until.inspect(|&until| cx.timers.set(Timer::Editions, until)).is_none()
    }

    pub fn has_stream_with(&self, witness: DeviceId) -> bool {
        self.tips.contains_key(&witness)
    }

    /// Drafts the next edition for a witness that has `theirs`. The items before `divided_from` are not published: every
    /// district has them as segments, and the edition depends on them.
    pub fn propose(
        &mut self,
        cx: &mut Context,
        log: &Log,
        (me, district): (DeviceId, DistrictId),
        divided_from: Offset,
        (link, witness, theirs): (LinkId, DeviceId, &VersionVector),
    ) -> Option<Draft> {
        let mut needs = VersionVector::default();
        for (_, item) in unpublished(log, 0).take_while(|&(offset, _)| offset < divided_from) {
            needs.raise(item.span.stream, item.span.last);
        }
        let cut = next_cut(&*cx.disk, log, divided_from, &needs, theirs);
        if cut.is_empty() {
            return None;
        }
        // An edition that was signed and never reached the log must not be signed again with other contents.
        let tip = self.tips.remove(&witness).filter(|tip| log.vector().get(tip.stream) == tip.last);
        let Tip { stream, last, hash: before } = tip.unwrap_or_else(|| Tip {
            stream: stream_for(me, witness, cx.rng.next_u32()),
            last: 0,
            hash: Chain::default(),
        });
        needs.merge(log.cuts().frontier());
        needs.retain(|other, _| other != stream);
        let count: u32 = cut.iter().map(|span| span.last - span.first + 1).sum();
        let draft = Draft { span: Span { stream, first: last + 1, last: last + count }, needs, before, district, cut };
        let expires = cx.now + WITNESS_ANSWERS_WITHIN;
        cx.timers.set(Timer::Editions, expires);
        self.proposal = Some(Proposal { witness: link, draft: draft.clone(), expires });
        Some(draft)
    }

    /// Takes a witness's answer. Returns the sealed edition, if the witness built the same one as this log gives.
    pub fn take_answer(
        &mut self,
        cx: &Context,
        log: &Log,
        membership: &Membership,
        secret: &SecretKey,
        (link, witness): (LinkId, DeviceId),
        signature: Option<Signature>,
    ) -> Option<Vec<u8>> {
        let Proposal { draft, .. } = self.proposal.take_if(|proposal| proposal.witness == link)?;
        let Span { stream, first, last } = draft.span;
        let agreed = signature.and_then(|signature| {
            let packed = log.pack_edition(&*cx.disk, &draft)?;
            draft.is_countersigned(membership, &packed, witness, &signature).then_some((packed, signature))
        });
        let Some((packed, signature)) = agreed else {
            if signature.is_none() && first > 1 {
                self.tips.insert(witness, Tip { stream, last: first - 1, hash: draft.before });
            }
            self.pass_over(cx, link, ASK_AGAIN_AFTER.0);
            return None;
        };
        self.passed_over.remove(&link);
        let (edition, hash) = draft.seal(packed, (witness, signature), secret);
        self.tips.insert(witness, Tip { stream, last, hash });
        Some(edition)
    }
}
