//! Rescuing a pocket that its hub cannot bring up to date.
//!
//! A handheld hub has only the recent log and some of the records, and may have no room for a shelter's copies.
//! A vehicle has the log, so it can do in one pass what an inquiry might never do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_fleet::Role;
use floodline_record::{Record, RecordId};

use crate::index::MAX_ABOUT_DEPTH;
use crate::link::message::{Refresh, Subscribe, Trade};
use crate::roll::Fault;
use crate::rows::{encode, fingerprint};
use crate::vector::Vector;
use crate::{LinkId, Millis, Replica};

/// A hub is given this long to catch up with a pocket, or to send for a record that was edited blind.
const HUB_FIRST: Millis = Millis::hours(12);
/// The most of its log that a device reads through for one pocket, and the most that it sends.
const MAX_READ_BYTES: u64 = 24 << 20;
const MAX_SENT_BYTES: usize = 2 << 20;

#[derive(Default)]
pub(crate) struct Rescue {
    pub is_wanted: bool,
    unserved_since: Option<Millis>,
    /// Who has been asked, and the fingerprint of what for.
    asked: Option<(LinkId, [u8; 8])>,
}

impl Replica {
    pub(super) fn note_unserved(&mut self, below_floor: bool) {
        let since = self.rescue.unserved_since.take().unwrap_or(self.now);
        self.rescue.is_wanted |= below_floor || self.now - since >= HUB_FIRST;
        self.rescue.unserved_since = (!self.rescue.is_wanted).then_some(since);
        self.reconsider();
    }

    pub(super) fn note_served(&mut self) {
        if self.pocket.blind().next().is_none() {
            (self.rescue.is_wanted, self.rescue.unserved_since) = (false, None);
        }
    }

    pub(crate) fn ask_for_rescue(&mut self, id: LinkId) {
        let is_able = || {
            let exchange = self.exchanges.get(&id).filter(|exchange| exchange.is_drained());
            self.peer(id).is_some_and(|peer| peer.role > Role::Handheld)
                && self.upstream != Some(id)
                && exchange.is_some_and(|exchange| exchange.confirmed.covers(&self.pocket.cut.frontier))
        };
        if self.rescue.is_wanted && is_able() {
            let plea = self.plea();
            (self.rescue.is_wanted, self.rescue.asked) = (false, Some((id, fingerprint(&plea))));
            self.links.entry(id).and_modify(|link| link.expect_long_messages());
            self.send(id, Trade::Stale(plea));
        }
    }

    /// Copies are dear, so it asks for them only where updates will not do.
    fn plea(&self) -> Subscribe {
        let blind: Vec<_> = self.pocket.blind().collect();
        let exact = self.pocket.records().filter(|id| blind.binary_search(id).is_err()).collect();
        Subscribe {
            exact,
            inexact: blind,
            beyond: self.outbox.beyond().map(|update| update.id).collect(),
            ..self.pocket.subscription()
        }
    }

    pub(crate) fn take_rescue(&mut self, from: LinkId, refresh: Refresh) -> Result<(), Fault> {
        // If the pocket has changed meanwhile, the next contact will do.
        if self.rescue.asked.take() == Some((from, fingerprint(&self.plea()))) && self.subscribed {
            self.take_refresh(refresh)?;
            self.subscribe_afresh();
        }
        Ok(())
    }

    /// The vehicle's part. It says nothing if it cannot help.
    pub(crate) fn rescue(&mut self, id: LinkId, plea: &Subscribe) {
        let recent = self.log.base_before(&*self.disk, self.log.prefix(MAX_READ_BYTES, |_| true, |_| true));
        let is_in_reach = self.common_ground(plea).is_some_and(|cut| cut.covers(&recent.vector))
            && !plea.beyond.iter().any(|&write| self.log.writers().is_unsure_of(write));
        let Some(device) = self.peer(id).map(|peer| peer.device).filter(|_| is_in_reach) else { return };

        let mut found = BTreeMap::new();
        let mut wanted: BTreeSet<_> = plea.inexact.iter().copied().collect();
        for _ in 0..=MAX_ABOUT_DEPTH {
            found.extend(wanted.iter().filter_map(|&record| Some((record, self.index.get(&*self.disk, record)?))));
            wanted.retain(|record| !found.contains_key(record));
            found.append(&mut self.log.replay(&*self.disk, &recent, wanted));
            wanted = found.values().filter_map(Record::subject).filter(|id| !found.contains_key(id)).collect();
        }
        let copies: BTreeMap<_, _> =
            plea.inexact.iter().filter_map(|&id| with_subjects(&found, id)).flatten().collect();

        let Some(updates) = self.replay(plea) else { return };
        let afresh = !self.log.vector().covers(&plea.vector);
        let refresh = Refresh {
            afresh,
            updates: updates
                .into_iter()
                .filter(|update| !copies.contains_key(&update.record()))
                .map(Arc::new)
                .collect(),
            copies: copies.into_iter().collect(),
            ..self.refresh_from(
                &if afresh { Vector::default() } else { plea.vector.clone() },
                self.log.heads().of(device),
            )
        };
        if encode(&refresh).len() <= MAX_SENT_BYTES {
            self.send(id, Trade::Refresh(Box::new(refresh)));
        }
    }
}

/// A record may be shown only with what it is about.
fn with_subjects(found: &BTreeMap<RecordId, Record>, id: RecordId) -> Option<Vec<(RecordId, Record)>> {
    let ids = std::iter::successors(Some(id), |id| found.get(id)?.subject()).take(MAX_ABOUT_DEPTH + 1);
    ids.map(|id| Some((id, found.get(&id)?.clone()))).collect()
}
