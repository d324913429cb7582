//! What may be done about a lost device's text that has not arrived.
//!
//! A body need reach only three shelters, so its absence here proves nothing, however long that lasts. An edit that
//! replaced it would erase it on every device. So the earlier value is written beside it, unless no other device is left.

use floodline_fleet::Role;
use floodline_record::{DeviceId, RecordId};

use super::Undoing;
use crate::Millis;
use crate::bodies::FetchRequests;
use crate::context::Context;
use crate::custody::holdings::BodyRange;
use crate::gossip::state::GossipState;
use crate::membership::Membership;

/// Time for a fetch request to reach the other shelters, and for an answer to come back.
const ANSWERED_WITHIN: Millis = Millis::hours(48);
/// In a divided fleet, a request goes to every district only after four days.
const ANSWERED_WITHIN_IF_DIVIDED: Millis = Millis::hours(10 * 24);

/// What this shelter knows of the copies on other devices.
pub(in crate::membership) struct LostTexts<'a> {
    pub me: DeviceId,
    pub membership: &'a Membership,
    pub gossip: &'a GossipState,
    pub fetch_requests: &'a FetchRequests,
    /// The running time at which a carrier last brought all its news.
    pub last_news: Option<Millis>,
}

impl LostTexts<'_> {
    /// Whether a device that is not lost has given a receipt for it.
    pub fn is_pledged(&self, body: BodyRange) -> bool {
        self.gossip.holders_of(self.membership, body).count() > 0
    }

    /// Whether every other device has been declared lost. Nothing less allows a text to be replaced.
    pub fn have_no_holder_left(&self) -> bool {
        let mut devices = self.membership.certificates().map(|it| it.claims.device);
        devices.all(|device| device == self.me || self.membership.is_lost(device))
    }

    /// Whether the record's texts are late enough for earlier values to be shown beside them. They may still come.
    pub fn are_overdue(&self, record: RecordId) -> bool {
        let mut others = self.membership.certificates().map(|it| &it.claims).filter(|it| it.device != self.me);
        let is_alone = others.all(|it| it.role == Role::Handheld || self.membership.is_lost(it.device));
        let patience = if self.membership.is_divided() { ANSWERED_WITHIN_IF_DIVIDED } else { ANSWERED_WITHIN };
        let asked = self.fetch_requests.wanted_since(record);
        is_alone || asked.zip(self.last_news).is_some_and(|(asked, news)| news - asked >= patience)
    }
}

/// The order in which records are sent for, if there is no room for all at once.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Turn {
    /// An earlier value can be shown only after the request has gone unanswered.
    HidesAValue,
    /// The request ends when the text comes.
    HeldElsewhere,
    Other,
    Overdue,
}

impl Undoing {
    /// A request for a text that is gone is never answered, so it gives its room to one that has an earlier turn.
    pub(in crate::membership) fn send_for_texts(&mut self, cx: &mut Context, requests: &mut FetchRequests) {
        let mut wanted = Vec::from_iter(std::mem::take(&mut self.wanted));
        let is_out = |record| requests.wanted_since(record).is_some();
        wanted.sort_by_key(|&(record, turn)| (turn, !is_out(record)));
        let room = requests.room_for_a_batch() + wanted.iter().filter(|&&(record, _)| is_out(record)).count();
        let (sent, left) = wanted.split_at(room.min(wanted.len()));
        left.iter().for_each(|&(record, _)| requests.withdraw_fetch(record));
        sent.iter().for_each(|&(record, _)| requests.request_fetch(cx, record));
        let queued = self.undone.awaited.extract_if(.., |(record, _)| requests.wanted_since(*record).is_none());
        self.undone.queued.extend(queued);
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::Request;
    use floodline_fleet::Role::{Handheld, Shelter, Truck};
    use floodline_record::Timestamp;
    use serde_json::json;

    use super::*;
    use crate::testbed::{Testbed, noise};

    const DESK: usize = 0;
    const PHONE: usize = 1;
    const FAR: usize = 2;
    const TRUCK: usize = 3;

    /// The phone replaces a text, and is lost. The desk has only the summary of that edit.
    fn lose_the_phone(has_met_far: bool) -> (Testbed, RecordId) {
        let mut bed = Testbed::new(&[Shelter, Handheld, Shelter, Truck]);
        let report = bed.create(DESK, json!({"name": "Ana Ruiz", "text": noise(0, 100)}));
        bed.meet(PHONE, DESK);
        bed.read(PHONE, report).unwrap();
        let edit = bed.edit(PHONE, report, json!({"set": {"text": noise(1, 30_000)}})).update;
        if has_met_far {
            bed.meet(PHONE, FAR);
        }
        bed.meet_until(PHONE, DESK, |devices| devices[DESK].log.heads().has(edit));
        bed.ask(DESK, Request::DeclareLost(edit.writer.device));
        (bed, report)
    }

    /// How many texts the desk would give up, and how many it waits for.
    fn restore(bed: &mut Testbed) -> (usize, usize) {
        let mut search = Undoing::new(bed.devices[PHONE].me.device, Timestamp(i64::MIN));
        while bed.devices[DESK].go_on_undoing(&mut search) {}
        (search.undone.edits.len(), search.undone.awaited.len())
    }

    #[test]
    fn a_text_that_another_shelter_has_is_sent_for_and_not_given_up() {
        let (mut bed, report) = lose_the_phone(true);
        assert_eq!(restore(&mut bed), (0, 1));
        bed.skip(ANSWERED_WITHIN + ANSWERED_WITHIN);
        assert_eq!(restore(&mut bed), (0, 1), "nobody has passed who could have brought it");
        bed.meet(FAR, DESK);
        assert_eq!(restore(&mut bed), (0, 0));
        assert_eq!(bed.read(DESK, report).unwrap().value("text"), Some(&noise(1, 30_000)));
    }

    #[test]
    fn a_text_is_given_up_after_a_fetch_has_failed_unless_a_receipt_covers_it() {
        for (has_met_far, expected) in [(false, (1, 0)), (true, (0, 1))] {
            let (mut bed, _) = lose_the_phone(has_met_far);
            assert_eq!(restore(&mut bed), (0, 1));
            bed.skip(ANSWERED_WITHIN);
            let far = &bed.devices[FAR];
            let receipts = far.gossip.volumes_of(far.me.device).filter_map(|(pin, _)| far.gossip.get(pin).cloned());
            for receipt in Vec::from_iter(receipts) {
                bed.devices[DESK].take_notice(crate::link::LOCAL, receipt).unwrap();
            }
            bed.meet(TRUCK, DESK);
            assert_eq!(restore(&mut bed), expected);
        }
    }

    #[test]
    fn a_thin_link_is_not_taken_for_a_vehicle_that_came_without_the_text() {
        let (mut bed, _) = lose_the_phone(false);
        assert_eq!(restore(&mut bed), (0, 1));
        bed.skip(ANSWERED_WITHIN);
        bed.connect_thin(DESK, FAR, crate::LinkClass { bits_per_s: 1_000_000, bytes_per_day: None });
        bed.wait(Millis::seconds(30));
        assert_eq!(restore(&mut bed), (0, 1));
    }

    #[test]
    fn more_texts_than_can_be_sent_for_at_once_have_their_turns() {
        const TEXTS: usize = 800;
        let mut bed = Testbed::new(&[Shelter, Shelter, Shelter, Truck]);
        let reports = Vec::from_iter((0..TEXTS).map(|_| bed.create(DESK, json!({"text": "Red coat"}))));
        let link = bed.connect_thin(DESK, PHONE, crate::LinkClass { bits_per_s: 10_000_000, bytes_per_day: None });
        bed.wait(Millis::seconds(30));
        reports.iter().for_each(|&report| _ = bed.edit(PHONE, report, json!({"set": {"text": noise(1, 300)}})));
        bed.wait(Millis::seconds(30));
        bed.cut(link);
        bed.ask(DESK, Request::DeclareLost(bed.devices[PHONE].me.device));

        let (restored, sent_for) = restore(&mut bed);
        assert!(restored == 0 && sent_for > TEXTS / 2 && sent_for < TEXTS, "{sent_for} were sent for");
        for expected in [sent_for, TEXTS - sent_for] {
            bed.skip(ANSWERED_WITHIN);
            bed.meet(TRUCK, DESK);
            let mut search = Undoing::new(bed.devices[PHONE].me.device, Timestamp(i64::MIN));
            while bed.devices[DESK].go_on_undoing(&mut search) {}
            assert_eq!(search.undone.edits.len(), expected);
            for (record, edit) in search.undone.edits {
                bed.ask(DESK, Request::Edit(record, edit));
            }
        }
    }

    #[test]
    fn a_text_that_comes_after_it_was_given_up_is_kept() {
        let (mut bed, report) = lose_the_phone(false);
        // The far shelter has not heard of the ruling, and its receipt does not reach the desk.
        bed.meet(PHONE, FAR);
        restore(&mut bed);
        bed.skip(ANSWERED_WITHIN);
        bed.meet(TRUCK, DESK);
        for edits in [1, 0] {
            let mut search = Undoing::new(bed.devices[PHONE].me.device, Timestamp(i64::MIN));
            while bed.devices[DESK].go_on_undoing(&mut search) {}
            assert_eq!(search.undone.edits.len(), edits);
            for (record, edit) in search.undone.edits {
                bed.ask(DESK, Request::Edit(record, edit));
            }
        }
        assert_eq!(bed.read(DESK, report).unwrap().pending_values["text"].here[0].value, noise(0, 100));
        bed.meet(FAR, DESK);
        for shelter in [DESK, FAR] {
            let view = bed.read(shelter, report).unwrap();
            assert!(view.values("text").any(|it| it.value == noise(1, 30_000)));
        }
    }
}
