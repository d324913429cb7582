//! Making every record whole at the shelters that hold its create.
//!
//! Each of a record's bodies is lasting at whichever three shelters it reaches first, so the edits' bodies go on
//! to every shelter of their district, and [addenda](super::addenda) to other districts. A light bundle of them goes as it is. A heavy one is mostly values that are soon replaced, so
//! it rests, and then only its *remains* go on: the bodies that are still current.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_fleet::{Role, SecretKey};
use floodline_record::{Body, DeviceId, UpdateId};

use super::bundle::Bundle;
use crate::Millis;
use crate::bodies::BodyStore;
use crate::context::Context;
use crate::custody::holdings::{BodyRange, Lane};
use crate::districts::first_body;
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;
use crate::storage::rows::{Rows, encode};
use crate::timers::Timer;

/// The more it would take to bring every site the heavy bundles of the last few days, the longer it pays to wait
/// for some of that to be replaced. A few passes' worth is not worth waiting for.
const FREE_BYTES: u64 = 32 << 20;
const REST_AN_HOUR_FOR_BYTES: u64 = 8 << 20;
/// Bundles come in bursts, and are reviewed together.
const REVIEW_DELAY: Millis = Millis::seconds(2);
/// However busy the fleet is, remains are made after this long, so that records do become whole.
const LONGEST_REST: Millis = Millis::hours(72);

/// Bundles of edits have come.
pub(crate) fn review_remains_soon(cx: &mut Context, role: Role) {
    if role == Role::Shelter {
        cx.timers.set(Timer::Remains, cx.now + REVIEW_DELAY);
    }
}

/// The pause between bundles is when the host serves its clients.
pub(super) fn thin_soon(cx: &mut Context, body_store: &BodyStore) {
    if !body_store.rested.is_empty() {
        cx.timers.set(Timer::Thin, cx.now + Millis(1));
    }
}

/// Lists the heavy bundles that have rested, and whose remains no other shelter has sent.
pub(crate) fn list_rested(body_store: &mut BodyStore, cx: &mut Context, membership: &Membership) {
    let heavy = body_store
        .bundles
        .iter()
        .filter(|&(&body_range, it)| body_range.lane == Lane::Edits && !it.spreads(body_range));
    let recent = heavy.clone().filter(|(_, it)| cx.now - it.arrived < LONGEST_REST);
    let bytes = recent.map(|(_, it)| u64::from(it.bytes)).sum::<u64>() * membership.shelter_sites().len() as u64;
    let rest = LONGEST_REST.min(Millis::hours(bytes.saturating_sub(FREE_BYTES) / REST_AN_HOUR_FOR_BYTES));
    let rested = heavy.filter(|(_, it)| cx.now - it.arrived >= rest).map(|(&body_range, _)| body_range);
    body_store.rested = rested.filter(|body_range| !body_store.held().covers(body_range.remains())).collect();
    thin_soon(cx, body_store);
}

/// A body that its record still needs.
pub(super) struct CurrentText {
    pub id: UpdateId,
    pub body: Body,
    /// The record's first body, whose shelters are to have the record whole.
    pub first: UpdateId,
}

/// Those of a stored bundle of edits. Nothing if the log lacks its summaries.
pub(super) fn current_texts(disk: &dyn Disk, log: &IndexedLog, body_range: BodyRange) -> Option<Vec<CurrentText>> {
    let bodies = disk.load::<Bundle>(Table::Bundles, &encode(&body_range))?.open()?;
    if bodies.is_empty() {
        return log.has_summaries(body_range.span).then(Vec::new);
    }
    let (mut records, mut firsts) = (BTreeMap::new(), BTreeMap::new());
    let known = log.visit(disk, body_range.span, |_, update| {
        if body_range.lane.carries(update) {
            let id = update.record();
            let (needed, first) = records.entry(id).or_insert_with(|| {
                let record = log.index().get(disk, id).unwrap_or_default();
                let needed = record.bodies();
                // An edit can be days ahead of its record's create, which is then taken to have a body.
                let first = if record.origin.is_some() { first_body(id, &needed) } else { Some(id) };
                (needed, first)
            });
            let first = first.filter(|_| needed.contains_key(&update.id));
            firsts.extend(first.map(|first| (update.id, first)));
        }
    });
    let current = bodies.into_iter().filter_map(|(id, body)| Some(CurrentText { id, body, first: *firsts.get(&id)? }));
    known.then(|| current.collect())
}

/// The next rested bundle's remains, signed by this shelter. They leave out the texts of records whose first body
/// `is_abroad`, since addenda take those.
pub(super) fn take_remains(
    body_store: &mut BodyStore,
    disk: &dyn Disk,
    log: &IndexedLog,
    (me, secret): (DeviceId, &SecretKey),
    is_abroad: impl Fn(UpdateId) -> bool,
) -> Option<Bundle> {
    let body_range = body_store.rested.pop()?;
    let texts = current_texts(disk, log, body_range)?.into_iter();
    let (staying, leaving): (Vec<_>, Vec<_>) =
        texts.partition(|it| !is_abroad(it.first) || body_store.has_body(disk, it.first));
    let staying = Vec::from_iter(staying.into_iter().map(|it| (it.id, it.body)));
    Some(Bundle::remains(disk, body_range.span, &staying, &Vec::from_iter(leaving.iter().map(|it| it.id)), me, secret))
}
