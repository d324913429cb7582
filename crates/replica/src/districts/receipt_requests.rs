//! Sending for receipts that stay in another district.
//!
//! A phone that has lost its disk cannot hand its old writes in again, so only those receipts can show that it may release
//! them. Its hub names the positions in its notice of asks. Each device on the way then asks its own peers for the receipts.

use std::collections::BTreeSet;

use floodline_disk::{Disk, Table};
use floodline_record::UpdateId;
use serde::{Deserialize, Serialize};

use super::Audience;
use super::asking::WIDEN_AFTER;
use crate::bodies::GIVE_UP_AFTER;
use crate::context::Context;
use crate::custody::holdings::{BodyRange, Lane};
use crate::storage::rows::Rows;
use crate::timers::Timer;
use crate::version::Position;
use crate::waits::Elapsed;

const KEY: &[u8] = b"receipts sent for";
/// Any others are sent for when their release is refused.
const MAX_KEPT: usize = 256;
/// The answer for a few writes is whole volumes of receipts, which cover many more.
const MAX_ASKED: usize = 8;

#[derive(Serialize, Deserialize)]
struct Request {
    write: UpdateId,
    at: BodyRange,
    since: Elapsed,
}

/// The latest are last.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ReceiptRequests(Vec<Request>);

impl ReceiptRequests {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::State, KEY).unwrap_or_default()
    }

    fn save(&self, cx: &mut Context) {
        cx.disk.save(Table::State, KEY, self);
        cx.timers.set(Timer::PublishAsks, cx.now);
    }

    pub fn add(
        &mut self,
        cx: &mut Context,
        writes: &[(UpdateId, Lane, Position)],
        is_custodied: impl Fn(BodyRange) -> bool,
    ) {
        let ids = BTreeSet::from_iter(writes.iter().map(|&(write, ..)| write));
        self.0.retain(|it| !ids.contains(&it.write) || cx.elapsed() - it.since < GIVE_UP_AFTER);
        self.0.sort_by_key(|it| ids.contains(&it.write));
        let known = BTreeSet::from_iter(self.0.iter().map(|it| it.at));
        let requests = writes.iter().map(|&(write, lane, position)| Request {
            write,
            at: BodyRange { lane, span: position.into() },
            since: cx.elapsed(),
        });
        self.0.extend(requests.filter(|it| !known.contains(&it.at)));
        self.drop_proved(is_custodied);
        self.0.drain(..self.0.len().saturating_sub(MAX_KEPT));
        self.save(cx);
    }

    fn drop_proved(&mut self, is_custodied: impl Fn(BodyRange) -> bool) {
        let proved = BTreeSet::from_iter(self.0.iter().filter(|it| is_custodied(it.at)).map(|it| it.write));
        self.0.retain(|it| !proved.contains(&it.write));
    }

    pub fn review(&mut self, cx: &mut Context, is_custodied: impl Fn(BodyRange) -> bool) {
        let before = self.0.len();
        self.drop_proved(is_custodied);
        self.0.retain(|it| cx.elapsed() - it.since < GIVE_UP_AFTER);
        if self.0.len() < before {
            self.save(cx);
        } else if before > 0 {
            // One may be due to widen.
            cx.timers.set(Timer::PublishAsks, cx.now);
        }
    }

    /// Those to ask for now, each with where the ask goes.
    pub fn asks(&self, now: Elapsed, route: impl Fn(BodyRange) -> Audience) -> Vec<(BodyRange, Audience)> {
        let audience = |it: &Request| if now - it.since >= WIDEN_AFTER { Audience::Fleet } else { route(it.at) };
        self.0.iter().rev().take(MAX_ASKED).map(|it| (it.at, audience(it))).collect()
    }
}
