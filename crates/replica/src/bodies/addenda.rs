//! Sending the texts of edits to the district of the record that they edit.
//!
//! A record must end up whole at the shelters that hold its first text, and a bundle stays in its own district. So a shelter
//! that holds a bundle of edits makes an *addendum* for each other district whose records are in it: those texts, with their
//! writers' proofs. An addendum goes to carriers that are nearer to that district, and then to every shelter there. The
//! nearest carrier may come only twice a week, so a camp gives its other vehicles a copy too, if their passes have room.
//!
//! A first text may itself be held outside its district, as when its shelter has since joined another. If that shelter lacks
//! the record's other texts, it sends the first one home as an addendum, which is one text against many.
//!
//! Addenda are spare copies. They earn no receipt and may be dropped at any time, since a shelter asks for whatever does not
//! come (`districts/completion.rs`). See journal/addenda.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodline_disk::{Disk, Table};
use floodline_fleet::{DistrictId, Role, SecretKey, Signature};
use floodline_record::{Body, DeviceId, MAX_WRITE_BYTES, Update, UpdateId, deflate, inflate};
use serde::{Deserialize, Serialize};

use super::push::Parts;
use super::sent_body::SentBody;
use super::{BodyReader, BodyStore, Provenance, remains};
use crate::context::Context;
use crate::custody::holdings::{BodyRange, Lane};
use crate::districts::{Scoping, Stays};
use crate::inventory::SharedKey;
use crate::link::fault::Fault;
use crate::link::message::{Load, Offer, Urgency};
use crate::log::{Segment, ShortProof};
use crate::storage::budget::{Budget, Use};
use crate::storage::rows::{Rows, decode, encode};
use crate::timers::Timer;
use crate::version::Span;
use crate::{Checks, Millis};

const ADDENDUM: &str = "addendum";
const EXAMINED: &[u8] = b"addenda made through";
/// An offer gives an addendum's age in these units, so that it fits in a byte.
const AGE_UNIT: Millis = Millis::hours(2);
/// In those units, 20 days. It may wait at a border for as long as summaries fill the passes there, and the same texts cost
/// several times as much when they are asked for.
const LIFE: u8 = 240;
/// Two hand-overs.
const ROUTE_ENDED_HOURS: u8 = 20;
/// Most camps are passed in this long.
const LAG_LASTS: Millis = Millis::hours(24);
/// The percentage of a phone's or a vehicle's disk that addenda may take.
const SHARE: u64 = 10;
/// The most that an addendum holds before compression. Texts beyond that are left to be asked for.
const MAX_UNPACKED_BYTES: usize = 16 * MAX_WRITE_BYTES;

/// An addendum is named by its bundle and its destination, so those that several shelters make count as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Address {
    pub to: DistrictId,
    pub span: Span,
}

#[derive(Serialize, Deserialize)]
struct Addendum {
    /// Only a shelter may make one, since no carrier can tell what it leaves out.
    by: DeviceId,
    signature: Signature,
    /// Each text's id and encoded [`SentBody`], compressed together.
    #[serde(with = "serde_bytes")]
    packed: Vec<u8>,
}

type Texts = Vec<(UpdateId, serde_bytes::ByteBuf)>;

/// The ids of the texts in a stored addendum, each with the update that its proof claims.
pub(crate) fn texts_in(row: &[u8]) -> impl Iterator<Item = (UpdateId, Option<Update>)> + use<> {
    let addendum = decode(row).and_then(|(_, row): (Millis, serde_bytes::ByteBuf)| decode::<Addendum>(&row));
    let texts = addendum.and_then(|it| decode::<Texts>(&inflate(&it.packed, MAX_UNPACKED_BYTES).ok()?));
    texts.into_iter().flatten().map(|(id, sent)| (id, decode::<SentBody>(&sent).and_then(|it| it.claimed_update())))
}

/// What an addendum has besides its texts and the summaries in their proofs.
#[derive(Serialize, Deserialize)]
pub(crate) struct Proofs {
    by: DeviceId,
    signature: Signature,
    writers: Vec<ShortProof>,
}

/// An addendum's proofs and its encoded texts, for a peer that has its `segment` in either form.
pub(crate) fn split(row: &[u8], checks: &Checks, segment: &Segment, max_bytes: usize) -> Option<(Proofs, Vec<u8>)> {
    let Addendum { by, signature, packed } = decode(row)?;
    let shorten = |(_, sent): (_, serde_bytes::ByteBuf)| {
        let (body, proof) = decode::<SentBody>(&sent)?.split()?;
        Some((proof.shorten(checks, segment)?, body))
    };
    let texts = decode::<Texts>(&inflate(&packed, max_bytes).ok()?)?;
    let (writers, bodies): (Vec<_>, Vec<_>) = texts.into_iter().map(shorten).collect::<Option<_>>()?;
    Some((Proofs { by, signature, writers }, encode(&bodies)))
}

/// Undoes [`split`], if this log and this build's compressor are like the maker's. It gives up once the texts with their
/// proofs take more than `max_bytes`.
pub(crate) fn join(
    proofs: Proofs,
    texts: &[u8],
    checks: &Checks,
    segment: &Segment,
    max_bytes: usize,
) -> Option<Vec<u8>> {
    let (Proofs { by, signature, writers }, mut room) = (proofs, max_bytes);
    let restore = |(proof, body): (ShortProof, Body)| {
        let (id, proof) = proof.restore(checks, segment, &body)?;
        let sent = encode(&SentBody::with_proof(body, proof));
        room = room.checked_sub(sent.len())?;
        Some((id, sent.into()))
    };
    let texts: Texts = writers.into_iter().zip(decode::<Vec<Body>>(texts)?).map(restore).collect::<Option<_>>()?;
    Some(encode(&Addendum { by, signature, packed: deflate(&encode(&texts)) }))
}

fn signed_bytes(address: Address, packed: &[u8]) -> Vec<u8> {
    encode(&(address, serde_bytes::Bytes::new(packed)))
}

struct Kept {
    expires: Millis,
    /// Zero once it has made way for another. It is then remembered, so as not to be taken again.
    bytes: u32,
    /// How many hours from its district the best peer is that is known to have it.
    passed_to: Option<u8>,
    /// That peer.
    carrier: Option<DeviceId>,
}

/// Where a peer stands on the way to a district.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Hop {
    /// It is one of the district's shelters.
    Last,
    /// It expects to reach the district in this many hours, which is none if it is there.
    Carrier(u8),
    /// It is a vehicle that knows no better way than this camp, but may pass another camp whose carrier comes sooner.
    Detour,
}

impl Hop {
    fn hours(self) -> u8 {
        if let Self::Carrier(hours) = self { hours } else { 0 }
    }

    /// Whether a copy for this peer does more than the one that was `passed_to` another. A peer that is nearer than this
    /// device, and yet much further than that other was, shows that the other's route has ended.
    fn outdoes(self, passed_to: Option<u8>) -> bool {
        let is_alike = |other: u8| (other..other.saturating_add(ROUTE_ENDED_HOURS)).contains(&self.hours());
        self == Self::Last || (self != Self::Detour && !passed_to.is_some_and(is_alike))
    }
}

#[derive(Default)]
pub(crate) struct Addenda {
    kept: BTreeMap<Address, Kept>,
    bytes: u64,
    /// The bundles of edits that have yet to be examined, and the time of arrival before which all others have been.
    unexamined: BTreeSet<BodyRange>,
    listed_through: Millis,
    /// The first texts that have yet to be sent home, each with its district.
    strays: BTreeMap<UpdateId, DistrictId>,
    /// When this shelter lately took addenda for its district, and the age of the oldest. The latest are last.
    lags: VecDeque<(Millis, u8)>,
    /// Those that have been dropped and are wanted again, each with when it expires, and how often that has happened.
    dropped: BTreeMap<Address, Millis>,
    drops: u64,
}

fn key(address: Address) -> Vec<u8> {
    SharedKey::Addendum(address).bytes()
}

fn in_units(span: Millis) -> u8 {
    (span.0 / AGE_UNIT.0).try_into().unwrap_or(u8::MAX)
}

fn from_units(units: u8) -> Millis {
    Millis(AGE_UNIT.0 * u64::from(units))
}

impl Addenda {
    pub fn open(disk: &dyn Disk) -> Self {
        let mut addenda =
            Self { listed_through: disk.load(Table::State, EXAMINED).unwrap_or_default(), ..Self::default() };
        disk.each(Table::Answers, SharedKey::ADDENDA, |key, (expires, row): (Millis, serde_bytes::ByteBuf)| {
            decode(key).into_iter().for_each(|address| addenda.list(address, expires, &row));
        });
        addenda
    }

    fn list(&mut self, address: Address, expires: Millis, row: &[u8]) {
        self.bytes += row.len() as u64;
        self.kept.insert(address, Kept { expires, bytes: row.len() as u32, passed_to: None, carrier: None });
        self.dropped.remove(&address);
    }

    fn keep(&mut self, cx: &mut Context, address: Address, age: u8, row: &[u8]) {
        let expires = cx.now + from_units(LIFE.saturating_sub(age));
        cx.disk.save(Table::Answers, &key(address), &(expires, serde_bytes::Bytes::new(row)));
        self.list(address, expires, row);
    }

    /// Whether it is here, or has been and is not wanted again.
    pub fn has_had(&self, address: Address) -> bool {
        self.kept.contains_key(&address)
    }

    pub fn row(&self, disk: &dyn Disk, address: Address) -> Option<Vec<u8>> {
        disk.load(Table::Answers, &key(address)).map(|(_, row): (Millis, serde_bytes::ByteBuf)| row.into_vec())
    }

    /// How far behind the addenda are that are arriving here, if any are.
    pub fn lag(&self, now: Millis) -> Millis {
        let lately = self.lags.iter().find(|&&(when, _)| now - when < LAG_LASTS);
        from_units(lately.map_or(0, |&(_, age)| age))
    }

    /// A peer has taken a load, or had it already. That counts if it is an addendum, and the peer is a `hop` on its way.
    pub fn note_peer_has(&mut self, peer: DeviceId, load: Load, hop: impl FnOnce(DistrictId) -> Option<Hop>) {
        if let Load::Addendum(address) = load
            && let Some((kept, hop)) = self.kept.get_mut(&address).zip(hop(address.to))
            && hop.outdoes(kept.passed_to)
        {
            (kept.passed_to, kept.carrier) = (Some(hop.hours()), Some(peer));
        }
    }

    /// Stops counting on a peer for the addenda that it has dropped, or whose route no longer goes through it. Those that
    /// have made way here are then wanted again.
    pub fn stop_counting_on(&mut self, peer: DeviceId, mut has_failed: impl FnMut(Address) -> bool) {
        self.kept.retain(|&address, kept| {
            if kept.carrier == Some(peer) && has_failed(address) {
                (kept.passed_to, kept.carrier) = (None, None);
                self.dropped.extend((kept.bytes == 0).then_some((address, kept.expires)));
                self.drops += u64::from(kept.bytes == 0);
            }
            kept.bytes > 0 || kept.passed_to.is_some()
        });
    }

    /// Those that are wanted again, unless there are no more of them than when `seen` was last given.
    pub fn dropped_since(&self, seen: &mut u64) -> impl Iterator<Item = Load> {
        let has_news = std::mem::replace(seen, self.drops) != self.drops;
        self.dropped.keys().take_while(move |_| has_news).map(|&address| Load::Addendum(address))
    }

    /// Those for the districts to which a peer is a `hop`. Several vehicles may share the few passes at a border, so a
    /// second copy for a carrier that is no nearer than the first waits until every other addendum has had its first.
    pub fn offers(&self, now: Millis, mut hop: impl FnMut(DistrictId) -> Option<Hop>) -> impl Iterator<Item = Offer> {
        let mut routes = BTreeMap::new();
        self.kept.iter().filter_map(move |(&address, kept)| {
            let age = LIFE.saturating_sub(in_units(kept.expires - now));
            let hop = (*routes.entry(address.to).or_insert_with(|| hop(address.to)))?;
            let urgency = if hop.outdoes(kept.passed_to) { Urgency::Delivery } else { Urgency::Spread };
            (kept.bytes > 0 && age < LIFE)
                .then(|| Offer { age, ..Offer::new(urgency, Load::Addendum(address), kept.bytes) })
        })
    }

    /// Whether `bytes` more fit. Those that a peer has taken make way for them, the oldest first.
    pub fn make_room(&mut self, disk: &mut dyn Disk, role: Role, budget: Budget, bytes: u64) -> bool {
        if role == Role::Shelter {
            return budget.fits(Use::Spare, bytes);
        }
        // A busy phone never has room for spare copies, and may be the only way across a border.
        if !budget.stays_below_full(bytes) || bytes > budget.share(SHARE) {
            return false;
        }
        while self.bytes + bytes > budget.share(SHARE) {
            let passed_on = self.kept.iter_mut().filter(|(_, it)| it.passed_to.is_some() && it.bytes > 0);
            let Some((&address, kept)) = passed_on.min_by_key(|(_, it)| it.expires) else { return false };
            self.bytes -= u64::from(std::mem::take(&mut kept.bytes));
            disk.delete(Table::Answers, &key(address));
        }
        true
    }

    /// Drops those that have expired. If room is `low`, those that a peer has taken go too, and then as many of the others
    /// as keep the disk full. Their givers still have them, and are told.
    pub fn tidy(&mut self, cx: &mut Context, budget: Budget, low: bool) {
        let (before, now) = (self.bytes, cx.now);
        let is_done_with = |kept: &Kept| kept.expires <= now || (low && kept.passed_to.is_some());
        let mut held = Vec::from_iter(self.kept.iter_mut().filter(|(_, it)| it.bytes > 0 && (low || is_done_with(it))));
        held.sort_by_key(|(_, kept)| (!is_done_with(kept), kept.expires));
        for (&address, kept) in held {
            if !is_done_with(kept) {
                if budget.after_freeing(before - self.bytes).stays_below_full(0) {
                    break;
                }
                self.dropped.insert(address, kept.expires);
                self.drops += 1;
            }
            self.bytes -= u64::from(std::mem::take(&mut kept.bytes));
            cx.disk.delete(Table::Answers, &key(address));
        }
        self.kept.retain(|_, kept| kept.expires > now && (kept.bytes > 0 || kept.passed_to.is_some()));
        self.dropped.retain(|_, expires| *expires > now);
    }

    /// Takes one from a peer, once there is room. A shelter of its district keeps the texts for good. Returns whether it
    /// was of use.
    pub fn take(&mut self, parts: &mut Parts, address: Address, age: u8, row: &[u8]) -> Result<bool, Fault> {
        let Addendum { by, signature, packed } = decode(row).ok_or(Fault::Garbled)?;
        let Some(maker) = parts.membership.get(by).filter(|_| !parts.membership.is_revoked(by)) else {
            return Ok(false);
        };
        parts.membership.verify(by, ADDENDUM, &signed_bytes(address, &packed), &signature)?;
        if maker.role != Role::Shelter {
            return Err(Fault::Forged);
        } else if self.has_had(address) {
            return Ok(false);
        }
        self.keep(parts.cx, address, age, row);
        if parts.me.role == Role::Shelter && parts.districts.own() == Some(address.to) {
            self.lags.retain(|&(when, older)| older > age && parts.cx.now - when < LAG_LASTS);
            self.lags.push_back((parts.cx.now, age));
            // The carrier is not to blame for what a shelter has signed.
            let texts = inflate(&packed, MAX_UNPACKED_BYTES).ok().and_then(|bytes| decode::<Texts>(&bytes));
            let disk = &mut *parts.cx.disk;
            for (id, sent) in texts.into_iter().flatten() {
                if let Some(sent) = decode(&sent).filter(|_| !parts.body_store.has_body(disk, id)) {
                    parts.answers.keep_pushed(disk, parts.log, parts.membership, id, sent, u32::MAX);
                }
            }
        }
        Ok(true)
    }

    /// Lists the bundles of edits that this shelter has gained. One that is only a spare copy is left to its other holders.
    pub fn list_new_bundles(&mut self, parts: &mut Parts) {
        if !parts.districts.is_divided() {
            return;
        }
        let since = std::mem::replace(&mut self.listed_through, parts.cx.now);
        let new = parts.body_store.bundles.iter().filter(|(body_range, it)| {
            body_range.lane == Lane::Edits
                && it.provenance != Provenance::Spare
                && it.arrived >= since
                && in_units(parts.cx.now - it.arrived) < LIFE
        });
        self.unexamined.extend(new.map(|(&body_range, _)| body_range));
        self.examine_soon(parts.cx);
    }

    /// Lists first texts that this shelter holds outside their districts.
    pub fn list_strays(&mut self, cx: &mut Context, strays: impl IntoIterator<Item = (UpdateId, DistrictId)>) {
        self.strays.extend(strays);
        self.examine_soon(cx);
    }

    /// The pause between bundles is when the host serves its clients.
    fn examine_soon(&self, cx: &mut Context) {
        if !(self.unexamined.is_empty() && self.strays.is_empty()) {
            cx.timers.set(Timer::Thin, cx.now + Millis(1));
        }
    }

    /// The texts of the next listed bundle that belong abroad, or else the next stray one.
    fn next_texts(
        &mut self,
        parts: &mut Parts,
        scoping: &Scoping,
        stays: &Stays,
    ) -> Option<Vec<(Address, UpdateId, Body)>> {
        let Some(body_range @ BodyRange { span, .. }) = self.unexamined.pop_first() else {
            let ((id, to), disk) = (self.strays.pop_first()?, &*parts.cx.disk);
            let held = BodyStore::place_of(disk, id).zip(parts.body_store.body(disk, parts.log, id));
            return Some(Vec::from_iter(
                held.map(|(position, body)| (Address { to, span: position.into() }, id, body)),
            ));
        };
        if self.unexamined.is_empty() {
            parts.cx.disk.save(Table::State, EXAMINED, &self.listed_through);
        }
        let texts = remains::current_texts(&*parts.cx.disk, parts.log, body_range).into_iter().flatten();
        // A bundle that a drive has brought from another district does not spread in this one, so it is abroad here too.
        let is_from = |district| parts.log.segments_in(span).all(|(offset, _)| stays.was_taken_in(district, offset));
        let spreads_in = parts.districts.own().filter(|&own| is_from(own));
        let foreign = texts.filter_map(|text| {
            let to = scoping.origin_of(parts.membership, text.first).filter(|&it| Some(it) != spreads_in)?;
            Some((Address { to, span }, text.id, text.body))
        });
        Some(foreign.collect())
    }

    /// Makes the next few addenda that are listed. Returns whether there were any.
    pub fn make_some(&mut self, parts: &mut Parts, scoping: &Scoping, stays: &Stays, secret: &SecretKey) -> bool {
        let Some(texts) = self.next_texts(parts, scoping, stays) else { return false };
        self.examine_soon(parts.cx);
        let Parts { log, membership, body_store, .. } = *parts;
        let held = BodyReader { disk: &*parts.cx.disk, log, membership, body_store, answers: parts.answers };
        let mut addenda = BTreeMap::<_, (Texts, usize)>::new();
        for (address, id, body) in texts {
            if !self.has_had(address)
                && let Some(sent) = SentBody::new(held, id, body, None)
            {
                let ((texts, bytes), text) = (addenda.entry(address).or_default(), (id, encode(&sent).into()));
                *bytes += encode(&text).len();
                texts.extend((*bytes + size_of::<u64>() <= MAX_UNPACKED_BYTES).then_some(text));
            }
        }
        addenda.retain(|_, (_, bytes)| parts.budget.fits(Use::Spare, *bytes as u64));
        for (&address, (texts, _)) in &addenda {
            let packed = deflate(&encode(texts));
            let signature = secret.sign(ADDENDUM, &signed_bytes(address, &packed));
            self.keep(parts.cx, address, 0, &encode(&Addendum { by: parts.me.device, signature, packed }));
        }
        !addenda.is_empty()
    }
}

#[cfg(test)]
mod golden {
    use super::*;

    #[test]
    fn an_addendum_keeps_its_layout_and_still_verifies() {
        floodline_golden::assert_layout::<Texts>("addendum-texts");
        let bed = crate::tests::golden::fleet();
        let (shelter, address) =
            (&bed.devices[0], Address { to: DistrictId(1), span: crate::tests::golden::span(&bed) });
        let packed = deflate(&encode(&Texts::new()));
        let signature = shelter.enrolment.secret.sign(ADDENDUM, &signed_bytes(address, &packed));
        let addendum = || Addendum { by: shelter.me.device, signature, packed };
        for Addendum { by, signature, packed } in floodline_golden::recorded_value("signed-addendum", addendum) {
            assert_eq!(shelter.membership.verify(by, ADDENDUM, &signed_bytes(address, &packed), &signature), Ok(()));
        }
    }
}
