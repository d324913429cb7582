//! How far each of this device's asks goes. An ask starts where its answer should be, and widens if none comes.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_record::UpdateId;
use serde::{Deserialize, Serialize};

use super::Audience;
use crate::Millis;
use crate::context::Context;
use crate::gossip::state::Asks;
use crate::storage::rows::Rows;

const KEY: &[u8] = b"audiences of asks";
/// The holders may have moved, or the route may have failed. Most round trips between districts take less than this.
pub(super) const WIDEN_AFTER: Millis = Millis::hours(4 * 24);
/// A report can be a thousand times the size of a body, so an inquiry waits longer before the whole fleet carries it.
const WIDEN_INQUIRIES_AFTER: Millis = Millis::hours(10 * 24);

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Asking {
    /// When each body was first asked for, and where.
    bodies: BTreeMap<UpdateId, (Millis, Audience)>,
    inquiries: BTreeMap<u32, Millis>,
}

impl Asking {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::State, KEY).unwrap_or_default()
    }

    /// Follows the asks as they are now. `route` gives the audience that a body would have if it were asked for now. An
    /// audience only grows, since an answer may be on its way back through a district that the route has left.
    pub fn review(&mut self, cx: &mut Context, asks: &Asks, route: impl Fn(UpdateId) -> Audience) {
        let body = |&id: &UpdateId| match self.bodies.get(&id) {
            Some(&(since, _)) if cx.now - since >= WIDEN_AFTER => (id, (since, Audience::Fleet)),
            Some((since, audience)) => (id, (*since, route(id).with(audience.clone()))),
            None => (id, (cx.now, route(id))),
        };
        let inquiry = |&number: &u32| (number, self.inquiries.get(&number).copied().unwrap_or(cx.now));
        let next = Self {
            bodies: asks.bodies.iter().map(body).collect(),
            inquiries: asks.inquiries.keys().map(inquiry).collect(),
        };
        if next != *self {
            *self = next;
            cx.disk.save(Table::State, KEY, self);
        }
    }

    pub fn bodies(&self) -> Vec<Audience> {
        self.bodies.values().map(|(_, audience)| audience.clone()).collect()
    }

    pub fn has_overdue_inquiry(&self, now: Millis) -> bool {
        self.inquiries.values().any(|&since| now - since >= WIDEN_INQUIRIES_AFTER)
    }
}
