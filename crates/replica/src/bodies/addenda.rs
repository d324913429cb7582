//! Sending the texts of edits to the district of the record that they edit.
//!
//! A record must end up whole at the shelters that hold its first text, and a bundle stays in its own district. So a shelter
//! that holds a bundle of edits makes an *addendum* for each other district whose records are in it: those texts, with their
//! writers' proofs. An addendum goes only to carriers that are nearer to that district, and then to every shelter there.
//!
//! Addenda are spare copies. They earn no receipt and may be dropped at any time, since a shelter asks for whatever does not
//! come (`districts/completion.rs`). See journal/addenda.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodline_disk::{Disk, Table};
use floodline_fleet::{DistrictId, Role, SecretKey, Signature};
use floodline_record::{DeviceId, MAX_WRITE_BYTES, UpdateId, deflate, inflate};
use serde::{Deserialize, Serialize};

use super::push::Parts;
use super::sent_body::SentBody;
use super::{BodyReader, Provenance, remains};
use crate::Millis;
use crate::context::Context;
use crate::custody::holdings::{BodyRange, Lane};
use crate::districts::Scoping;
use crate::inventory::SharedKey;
use crate::link::fault::Fault;
use crate::link::message::{Load, Offer, Urgency};
use crate::storage::budget::{Budget, Use};
use crate::storage::rows::{Rows, decode, encode};
use crate::timers::Timer;
use crate::version::Span;

const ADDENDUM: &str = "addendum";
const EXAMINED: &[u8] = b"addenda made through";
/// By this age it has crossed the widest province, or its shelters have asked for what they lack.
const LIFE_HOURS: u8 = 240;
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

/// The ids of the texts in a stored addendum.
pub(crate) fn texts_in(row: &[u8]) -> Vec<UpdateId> {
    let addendum = decode(row).and_then(|(_, row): (Millis, serde_bytes::ByteBuf)| decode::<Addendum>(&row));
    let texts = addendum.and_then(|it| decode::<Texts>(&inflate(&it.packed, MAX_UNPACKED_BYTES).ok()?));
    texts.into_iter().flatten().map(|(id, _)| id).collect()
}

fn signed_bytes(address: Address, packed: &[u8]) -> Vec<u8> {
    encode(&(address, serde_bytes::Bytes::new(packed)))
}

struct Kept {
    expires: Millis,
    /// Zero once it has made way for another. It is then remembered, so as not to be taken again.
    bytes: u32,
    is_passed_on: bool,
}

#[derive(Default)]
pub(crate) struct Addenda {
    kept: BTreeMap<Address, Kept>,
    bytes: u64,
    /// The bundles of edits that have yet to be examined, and the time of arrival before which all others have been.
    unexamined: BTreeSet<BodyRange>,
    listed_through: Millis,
    /// When this shelter lately took addenda for its district, and the age of the oldest. The latest are last.
    lags: VecDeque<(Millis, u8)>,
}

fn key(address: Address) -> Vec<u8> {
    SharedKey::Addendum(address).bytes()
}

fn hours(span: Millis) -> u8 {
    (span.0 / Millis::hours(1).0).try_into().unwrap_or(u8::MAX)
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
        self.kept.insert(address, Kept { expires, bytes: row.len() as u32, is_passed_on: false });
    }

    fn keep(&mut self, cx: &mut Context, address: Address, age: u8, row: &[u8]) {
        let expires = cx.now + Millis::hours(LIFE_HOURS.saturating_sub(age).into());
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
        Millis::hours(lately.map_or(0, |&(_, age)| age.into()))
    }

    pub fn note_passed_on(&mut self, address: Address) {
        self.kept.entry(address).and_modify(|kept| kept.is_passed_on = true);
    }

    /// Those for the districts that a peer `leads_to`.
    pub fn offers(&self, now: Millis, mut leads_to: impl FnMut(DistrictId) -> bool) -> impl Iterator<Item = Offer> {
        let mut routes = BTreeMap::new();
        self.kept.iter().filter_map(move |(&address, kept)| {
            let age = LIFE_HOURS.saturating_sub(hours(kept.expires - now));
            let is_due = kept.bytes > 0 && age < LIFE_HOURS;
            (is_due && *routes.entry(address.to).or_insert_with(|| leads_to(address.to)))
                .then(|| Offer { age, ..Offer::new(Urgency::Spread, Load::Addendum(address), kept.bytes) })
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
            let passed_on = self.kept.iter_mut().filter(|(_, it)| it.is_passed_on && it.bytes > 0);
            let Some((&address, kept)) = passed_on.min_by_key(|(_, it)| it.expires) else { return false };
            self.bytes -= u64::from(std::mem::take(&mut kept.bytes));
            disk.delete(Table::Answers, &key(address));
        }
        true
    }

    /// Drops those that have expired. If room is `low`, those that a peer has taken go too, and on a full disk all do.
    pub fn tidy(&mut self, cx: &mut Context, budget: Budget, low: bool) {
        let is_full = low && !budget.stays_below_full(0);
        self.kept.retain(|&address, kept| {
            let has_expired = kept.expires <= cx.now;
            if kept.bytes > 0 && (has_expired || is_full || (low && kept.is_passed_on)) {
                self.bytes -= u64::from(std::mem::take(&mut kept.bytes));
                cx.disk.delete(Table::Answers, &key(address));
            }
            !has_expired && (kept.bytes > 0 || kept.is_passed_on)
        });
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
                && hours(parts.cx.now - it.arrived) < LIFE_HOURS
        });
        self.unexamined.extend(new.map(|(&body_range, _)| body_range));
        self.examine_soon(parts.cx);
    }

    /// The pause between bundles is when the host serves its clients.
    fn examine_soon(&self, cx: &mut Context) {
        if !self.unexamined.is_empty() {
            cx.timers.set(Timer::Thin, cx.now + Millis(1));
        }
    }

    /// Makes the addenda of the next listed bundle. Returns whether there were any.
    pub fn make_some(&mut self, parts: &mut Parts, scoping: &Scoping, secret: &SecretKey) -> bool {
        let Some(body_range) = self.unexamined.pop_first() else { return false };
        self.examine_soon(parts.cx);
        if self.unexamined.is_empty() {
            parts.cx.disk.save(Table::State, EXAMINED, &self.listed_through);
        }
        let Parts { log, membership, body_store, .. } = *parts;
        let held = BodyReader { disk: &*parts.cx.disk, log, membership, body_store, answers: parts.answers };
        let mut addenda = BTreeMap::<_, (Texts, usize)>::new();
        for text in remains::current_texts(held.disk, log, body_range).into_iter().flatten() {
            let home = scoping.origin_of(membership, text.first).filter(|&it| Some(it) != parts.districts.own());
            let Some(address) = home.map(|to| Address { to, span: body_range.span }) else { continue };
            if !self.has_had(address)
                && let Some(sent) = SentBody::new(held, text.id, text.body, None)
            {
                let ((texts, bytes), text) = (addenda.entry(address).or_default(), (text.id, encode(&sent).into()));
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
