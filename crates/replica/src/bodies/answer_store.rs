//! The answers that a device keeps: texts that were fetched, pushed or relayed, and shelters' reports.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use floodline_custody::changed_bodies::ChangedBodies;
use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::{Body, Digest, UpdateId, deflate_quickly};
use serde::{Deserialize, Serialize};

use super::answers::OUTLASTS_NEWS_FOR;
use super::answers::is_asked_for;
use super::custody_proof::{self, CustodyProof};
use super::report::Report;
use super::sent_body::SentBody;
use super::{BodyReader, BodyStore, FetchRequests};
use crate::Millis;
use crate::context::Context;
use crate::custody::release::{Grounds, Release, permit};
use crate::gossip::state::GossipState;
use crate::inventory::SharedKey;
use crate::link::message::Load;
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;
use crate::storage::rows::{Rows, decode, encode};
use crate::waits::Elapsed;

/// The bodies that this device sent for may take this part of the disk.
pub(super) const GRANTED_SHARE: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shelf {
    Disk,
    /// For a small device with no room, which may be the only way out of a district. A restart costs only another trip.
    Memory,
}

/// What is known of an answer that was taken for another device.
#[derive(Serialize, Deserialize)]
pub(super) struct Passage {
    pub custody_proof: Option<CustodyProof>,
    pub arrived: Elapsed,
    /// Some peer has taken it from here.
    pub is_passed_on: bool,
}

#[derive(Default)]
struct Kept {
    bytes: u32,
    /// What [`custody_proof::append`] adds to those.
    tail_bytes: u16,
    in_memory: Option<Vec<u8>>,
    passage: Option<Box<Passage>>,
    /// Its writer's proof has been checked against the record, in this run.
    is_proved: Cell<bool>,
}

#[derive(Default)]
pub(crate) struct Answers {
    kept: BTreeMap<Load, Kept>,
    /// Of the answers on the disk that have a passage.
    relayed_bytes: u64,
    memory_bytes: u64,
    /// Answers that have had their turn here and made way for others, and that may still be asked for.
    pub(super) displaced: BTreeSet<Load>,
    pub(super) changed_bodies: ChangedBodies,
}

impl Answers {
    pub fn open(disk: &dyn Disk) -> Self {
        let (mut answers, mut passages) = (Self::default(), BTreeMap::new());
        disk.each(Table::Answers, SharedKey::PASSAGES, |key, passage: Box<Passage>| {
            passages.extend(decode::<Load>(key).map(|load| (load, passage)));
        });
        disk.scan(Table::Answers, &[], &mut |key, row| {
            if let Some(load) = decode(key) {
                answers
                    .insert(load, Kept { bytes: row.len() as u32, passage: passages.remove(&load), ..Kept::default() });
            }
            true
        });
        answers
    }

    fn total_of(&mut self, kept: &Kept) -> Option<&mut u64> {
        match kept.in_memory {
            Some(_) => Some(&mut self.memory_bytes),
            None => kept.passage.is_some().then_some(&mut self.relayed_bytes),
        }
    }

    fn insert(&mut self, load: Load, mut kept: Kept) {
        let custody_proof = kept.passage.as_ref().and_then(|passage| passage.custody_proof.as_ref());
        kept.tail_bytes = custody_proof::append(Vec::new(), custody_proof).len() as u16;
        if let Some(total) = self.total_of(&kept) {
            *total += u64::from(kept.bytes);
        }
        self.note_change(load);
        self.kept.insert(load, kept);
    }

    fn note_change(&mut self, load: Load) {
        if let Load::Body(id) = load {
            self.changed_bodies.note(id);
        }
    }

    fn take(&mut self, load: Load) -> Option<Kept> {
        let kept = self.kept.remove(&load)?;
        self.note_change(load);
        if let Some(total) = self.total_of(&kept) {
            *total -= u64::from(kept.bytes);
        }
        Some(kept)
    }

    pub(super) fn relayed_bytes(&self) -> u64 {
        self.relayed_bytes
    }

    pub(super) fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    pub(super) fn loads(&self) -> impl Iterator<Item = Load> {
        self.kept.keys().copied()
    }

    /// The answers that were taken for other devices, with their sizes.
    pub(super) fn passages(&self) -> impl Iterator<Item = (Load, u64, &Passage)> {
        self.kept.iter().filter_map(|(&load, kept)| Some((load, kept.bytes.into(), kept.passage.as_deref()?)))
    }

    pub fn in_memory(&self) -> impl Iterator<Item = (Load, &[u8])> {
        let kept = (self.memory_bytes > 0).then_some(&self.kept).into_iter().flatten();
        kept.filter_map(|(&load, kept)| Some((load, kept.in_memory.as_deref()?)))
    }

    pub(super) fn is_passed_on(&self, load: Load) -> bool {
        self.kept.get(&load).and_then(|kept| kept.passage.as_ref()).is_some_and(|passage| passage.is_passed_on)
    }

    pub(super) fn is_in_memory(&self, load: Load) -> bool {
        self.kept.get(&load).is_some_and(|kept| kept.in_memory.is_some())
    }

    pub(super) fn has(&self, load: Load) -> bool {
        self.kept.contains_key(&load)
    }

    pub fn has_body(&self, id: UpdateId) -> bool {
        self.has(Load::Body(id))
    }

    pub(super) fn body_bytes(&self, id: UpdateId) -> Option<u32> {
        self.kept.get(&Load::Body(id)).map(|kept| kept.bytes)
    }

    pub(super) fn bytes_to_send(&self, load: Load) -> Option<u32> {
        self.kept.get(&load).map(|kept| kept.bytes + u32::from(kept.tail_bytes))
    }

    pub(super) fn custody_proof(&self, load: Load) -> Option<&CustodyProof> {
        self.kept.get(&load)?.passage.as_ref()?.custody_proof.as_ref()
    }

    pub(super) fn row(&self, disk: &dyn Disk, load: Load) -> Option<Vec<u8>> {
        self.kept.get(&load)?.in_memory.clone().or_else(|| disk.get(Table::Answers, &encode(&load)))
    }

    pub(super) fn body(&self, disk: &dyn Disk, id: UpdateId) -> Option<SentBody> {
        SentBody::unpack(&self.row(disk, Load::Body(id))?)
    }

    pub(super) fn verified_body(
        &self,
        disk: &dyn Disk,
        log: &IndexedLog,
        membership: &Membership,
        id: UpdateId,
        digest: Digest,
    ) -> Option<Body> {
        let (is_proved, sent) = (&self.kept.get(&Load::Body(id))?.is_proved, self.body(disk, id)?);
        if digest == Digest::OMITTED && is_proved.get() {
            return Some(sent.into_body());
        }
        sent.verify(disk, log, membership, id, Some(digest)).inspect(|_| is_proved.set(true))
    }

    pub(super) fn report(&self, disk: &dyn Disk, membership: &Membership, load: Load) -> Option<Report> {
        Report::open(membership, &self.row(disk, load)?)
    }

    /// Makes a copy that will outlast the body's bundle, unless there is one. Returns whether there is one then.
    pub(super) fn copy_from_hold(
        &mut self,
        disk: &mut dyn Disk,
        body_store: &BodyStore,
        log: &IndexedLog,
        membership: &Membership,
        id: UpdateId,
    ) -> bool {
        if !self.has_body(id)
            && body_store.has_body(disk, id)
            && let Some(row) = (BodyReader { disk, log, membership, body_store, answers: self }).pack(id)
        {
            self.put(disk, Load::Body(id), &row);
        }
        self.has_body(id)
    }

    /// Keeps a body that nobody has asked for, in at most `most_bytes`. Returns whether it did.
    ///
    /// A device that can tell drops a false body. Any other takes it on trust, since it is checked when it is shown.
    pub(super) fn keep_pushed(
        &mut self,
        disk: &mut dyn Disk,
        log: &IndexedLog,
        membership: &Membership,
        id: UpdateId,
        sent: SentBody,
        most_bytes: u32,
    ) -> bool {
        if self.has_body(id) {
            return false;
        }
        let row = deflate_quickly(&encode(&sent));
        let announced = log.index().get(disk, id).and_then(|record| record.bodies().get(&id).copied());
        // Another build's compressor may have done a little better.
        let fits = row.len() <= 2 * most_bytes as usize;
        let keeps = fits && sent.verify(disk, log, membership, id, announced).is_some();
        if keeps {
            self.put(disk, Load::Body(id), &row);
        }
        keeps
    }

    pub(super) fn put(&mut self, disk: &mut dyn Disk, load: Load, row: &[u8]) {
        self.put_on(disk, Shelf::Disk, load, row);
    }

    pub(super) fn put_on(&mut self, disk: &mut dyn Disk, shelf: Shelf, load: Load, row: &[u8]) {
        let replaced = self.take(load);
        // A true body replaces a false one where that is.
        let is_on_disk = shelf == Shelf::Disk || replaced.as_ref().is_some_and(|it| it.in_memory.is_none());
        if is_on_disk {
            disk.put(Table::Answers, &encode(&load), row);
        }
        let (in_memory, passage) = ((!is_on_disk).then(|| row.to_vec()), replaced.and_then(|it| it.passage));
        self.insert(load, Kept { bytes: row.len() as u32, in_memory, passage, ..Kept::default() });
    }

    pub(super) fn note_passage(&mut self, disk: &mut dyn Disk, load: Load, passage: Passage) {
        let Some(kept) = self.take(load) else { return };
        if kept.in_memory.is_none() {
            disk.save(Table::Answers, &SharedKey::Passage(load).bytes(), &passage);
        }
        self.insert(load, Kept { passage: Some(passage.into()), ..kept });
    }

    /// A peer has taken an answer. Returns whether this device was relaying it, and no peer had before.
    pub fn note_passed_on(&mut self, disk: &mut dyn Disk, load: Load) -> bool {
        let Some(Kept { passage: Some(passage), in_memory, .. }) = self.kept.get_mut(&load) else { return false };
        let is_first = !std::mem::replace(&mut passage.is_passed_on, true);
        if is_first && in_memory.is_none() {
            disk.save(Table::Answers, &SharedKey::Passage(load).bytes(), passage);
        }
        is_first
    }

    pub(super) fn remove(&mut self, disk: &mut dyn Disk, release: Release<Load>) {
        let load = release.copy();
        if let Some(Kept { in_memory: None, passage, .. }) = self.take(load) {
            disk.delete(Table::Answers, &encode(&load));
            if passage.is_some() {
                disk.delete(Table::Answers, &SharedKey::Passage(load).bytes());
            }
        }
    }

    /// Drops the texts whose records this device can no longer tell, since any of them may be an erased person's. It could
    /// not show them either. One that somebody asks for is in transit, and stays until it has been delivered.
    pub fn drop_untraceable(&mut self, disk: &mut dyn Disk, log: &IndexedLog, gossip: &GossipState, role: Role) {
        let is_spare = |&load: &Load| !is_asked_for(gossip, load) && permit(load, Grounds::Cached(role)).is_some();
        let bodies =
            self.loads().filter(is_spare).filter_map(|it| if let Load::Body(id) = it { Some(id) } else { None });
        let mut untraced = BTreeSet::from_iter(bodies);
        untraced.retain(|&id| self.body(disk, id).is_none_or(|sent| sent.claimed_update().is_none()));
        log.visit_originals(disk, untraced.clone(), |_, update| _ = untraced.remove(&update.id));
        if !untraced.is_empty() {
            log.index().each_after(disk, None, usize::MAX, |_, record| {
                record.bodies().keys().for_each(|id| _ = untraced.remove(id));
            });
        }
        for release in untraced.into_iter().filter_map(|id| permit(Load::Body(id), Grounds::Cached(role))) {
            self.remove(disk, release);
        }
    }

    pub(super) fn remove_report(&mut self, disk: &mut dyn Disk, load: Load) {
        if let (Load::Report(..), Some(release)) = (load, permit(load, Grounds::Derived)) {
            self.remove(disk, release);
        }
    }

    /// A report can wait for days until the log has caught up with it. It is sent again while its inquiry stays up.
    pub fn drop_reports(&mut self, disk: &mut dyn Disk) {
        for load in Vec::from_iter(self.loads()) {
            self.remove_report(disk, load);
        }
    }

    /// The latest of the bodies that this device sent for. Whoever asked may not have been back to read them.
    /// Only if the room `is_needed` are those left out that have already outlasted news.
    pub fn granted_lately(&self, cx: &Context, fetch_requests: &FetchRequests, is_needed: bool) -> BTreeSet<Load> {
        let is_kept = |&&(_, when): &&(UpdateId, Millis)| !is_needed || cx.now - when < OUTLASTS_NEWS_FOR;
        let lately = fetch_requests.granted.iter().rev().filter(is_kept);
        let mut room = cx.disk.capacity() / GRANTED_SHARE;
        let fits = |load: &Load| {
            let left = self.kept.get(load).and_then(|kept| room.checked_sub(kept.bytes.into()));
            left.inspect(|&left| room = left).is_some()
        };
        lately.map(|&(id, _)| Load::Body(id)).filter(fits).collect()
    }
}
