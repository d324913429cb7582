//! The searches that this device's clients have sent out, and the records that they have fetched.
//!
//! Only a hub meets vehicles, and a camp's hub can change at any time. So the device that was asked keeps each request
//! on its own disk, and puts it to every hub that it has.

use floodline_api::{Reading, Reply, Scope, Search};
use floodline_disk::{Disk, Table};
use floodline_record::RecordId;
use serde::{Deserialize, Serialize};

use super::NO_REQUEST;
use crate::bodies::GIVE_UP_AFTER;
use crate::camp::election::Duty;
use crate::context::Context;
use crate::link::message::{Query, ToHub};
use crate::link::{LOCAL, Links};
use crate::storage::rows::{Rows, encode, fingerprint};
use crate::timers::Timer;
use crate::{LinkId, Millis};

const KEY: &[u8] = b"sent for";
/// Names take at most this much of the row, and so do records. The oldest are then left to the hubs that have them.
const MAX_BYTES: usize = 4 << 10;
/// A hub may have had no room for a search, and does not say by itself when one has been answered.
const REPEAT_EVERY: Millis = Millis::hours(1);
/// An answer is on one hub's disk, and the family may not be back for a day or two.
const KEEP_ANSWERED_FOR: Millis = Millis::hours(48);

/// Each request has the time at which it is given up. The latest come first.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SentFor {
    names: Vec<(String, Millis)>,
    /// They have not yet been read whole.
    records: Vec<(RecordId, Millis)>,
}

impl SentFor {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::State, KEY).unwrap_or_default()
    }

    fn save(&mut self, disk: &mut dyn Disk, is_read_only: bool) {
        if !is_read_only {
            disk.save(Table::State, KEY, self);
        }
    }

    pub(super) fn note_sent_out(&mut self, cx: &mut Context, is_read_only: bool, name: &str) {
        put_first(&mut self.names, name.into(), cx.now);
        self.save(&mut *cx.disk, is_read_only);
        cx.timers.set(Timer::SendOutAgain, cx.now + REPEAT_EVERY);
    }

    /// The hub has replied to the repeat with this fingerprint. A scope of every record means that a shelter has answered.
    pub(super) fn take_reply_to_repeat(&mut self, cx: &mut Context, is_read_only: bool, search: [u8; 8], scope: Scope) {
        let last = cx.now + KEEP_ANSWERED_FOR;
        let repeated = self.names.iter_mut().find(|(name, _)| fingerprint(&repeat_of(name)) == search);
        if let Some((_, until)) = repeated.filter(|(_, until)| scope == Scope::AllArrived && *until > last) {
            *until = last;
            self.save(&mut *cx.disk, is_read_only);
        }
    }

    pub(super) fn note_fetching(
        &mut self,
        has_cache: bool,
        cx: &mut Context,
        is_read_only: bool,
        record: RecordId,
        fetch: bool,
        reply: &Reply,
    ) {
        let is_whole = matches!(reply, Reply::Reading(Reading::Whole(_)));
        let (has_cache, records) = (has_cache, &mut self.records);
        match records.iter().position(|&(other, _)| other == record) {
            Some(at) if is_whole => _ = records.remove(at),
            // A client that polls does not cause a write each time.
            Some(at) if records[at].1 + REPEAT_EVERY > cx.now + GIVE_UP_AFTER => return,
            _ if fetch && !is_whole && has_cache => put_first(records, record, cx.now),
            _ => return,
        }
        self.save(&mut *cx.disk, is_read_only);
    }

    pub(super) fn fetch_again(&mut self, cx: &mut Context, duty: Duty, links: &mut Links) {
        let Some(hub) = hub_that_meets_vehicles(duty, links) else { return };
        self.records.retain(|&(_, until)| cx.now < until);
        for (record, _) in self.records.clone() {
            links.send(cx, hub, ToHub::Fetch(record));
        }
    }

    pub(crate) fn send_out_again(&mut self, cx: &mut Context, is_read_only: bool, duty: Duty, links: &mut Links) {
        let Some(hub) = hub_that_meets_vehicles(duty, links) else { return };
        if self.names.extract_if(.., |&mut (_, until)| until <= cx.now).count() > 0 {
            self.save(&mut *cx.disk, is_read_only);
        }
        for (name, _) in self.names.clone() {
            links.send(cx, hub, ToHub::Query(NO_REQUEST, Query::Search(repeat_of(&name))));
            cx.timers.set(Timer::SendOutAgain, cx.now + REPEAT_EVERY);
        }
    }
}

fn put_first<T: PartialEq + Serialize>(requests: &mut Vec<(T, Millis)>, request: T, now: Millis) {
    requests.retain(|(other, _)| *other != request);
    requests.insert(0, (request, now + GIVE_UP_AFTER));
    while encode(requests).len() > MAX_BYTES {
        requests.pop();
    }
}

fn repeat_of(name: &str) -> Search {
    Search { name: name.into(), limit: 1, send_out: true, ..Search::default() }
}

/// The hub, unless this device is only serving itself while it looks for one.
fn hub_that_meets_vehicles(duty: Duty, links: &Links) -> Option<LinkId> {
    links.upstream.filter(|&hub| hub != LOCAL || duty.is_sequencing())
}
