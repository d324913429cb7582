//! Making every record whole at the shelters that hold its create.
//!
//! Each of a record's bodies is lasting at whichever three shelters it reaches first, so the edits' bodies go on
//! to every shelter. A light bundle of them goes as it is. A heavy one is mostly values that are soon replaced, so
//! it rests, and then only its *remains* go on: the bodies that are still current.

use std::collections::{BTreeMap, BTreeSet};

use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::{Body, UpdateId};

use super::bundle::Bundle;
use crate::Millis;
use crate::bodies::BodyStore;
use crate::context::Context;
use crate::custody::holdings::{BodyRange, Lane};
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

/// The range and the bodies of the next rested bundle's remains.
pub(super) fn take_remains(
    body_store: &mut BodyStore,
    disk: &dyn Disk,
    log: &IndexedLog,
) -> Option<(BodyRange, Vec<(UpdateId, Body)>)> {
    let body_range = body_store.rested.pop()?;
    let (mut bodies, mut records) =
        (disk.load::<Bundle>(Table::Bundles, &encode(&body_range))?.open()?, BTreeMap::new());
    let mut current = BTreeSet::new();
    let known = log.visit(disk, body_range.span, |_, update| {
        if body_range.lane.carries(update) {
            let needed = records.entry(update.record()).or_insert_with(|| {
                log.index().get(disk, update.record()).map(|record| record.bodies()).unwrap_or_default()
            });
            current.extend(needed.contains_key(&update.id).then_some(update.id));
        }
    });
    bodies.retain(|(id, _)| current.contains(id));
    known.then_some((body_range.remains(), bodies))
}
