//! The texts that a shelter has sent for so that it can write an archive.
//!
//! They are asked for as unhurried, so carriers bring them after every text that somebody is waiting for, and they take no
//! room from single fetches.

use std::collections::BTreeMap;

use floodline_disk::{Disk, Table};
use floodline_record::{Digest, RecordId, UpdateId};
use serde::{Deserialize, Serialize};

use super::{BodyReader, GIVE_UP_AFTER};
use crate::Millis;
use crate::storage::rows::Rows;

const KEY: &[u8] = b"bulk fetch";
/// The most texts in one round. They take about a third of the largest notice that a peer accepts.
pub const MAX_BULK_TEXTS: usize = 16_384;
/// In a divided fleet, each ask also names the districts that it goes to.
const MAX_BULK_TEXTS_IF_DIVIDED: usize = MAX_BULK_TEXTS / 4;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct BulkFetch {
    texts: BTreeMap<UpdateId, Digest>,
    since: Millis,
    #[serde(skip)]
    has_changed: bool,
}

impl BulkFetch {
    pub fn open(disk: &dyn Disk) -> Self {
        disk.load(Table::State, KEY).unwrap_or_default()
    }

    pub fn texts(&self) -> &BTreeMap<UpdateId, Digest> {
        &self.texts
    }

    /// Asks for what the first of `records` lack, in place of any earlier list. Returns how many records that completes.
    pub fn replace(&mut self, held: BodyReader, records: &[RecordId], now: Millis) -> usize {
        let most = if held.membership.is_divided() { MAX_BULK_TEXTS_IF_DIVIDED } else { MAX_BULK_TEXTS };
        *self = Self { texts: BTreeMap::new(), since: now, has_changed: true };
        for (completed, &id) in records.iter().enumerate() {
            let texts = held.log.index().get(held.disk, id).unwrap_or_default().bodies();
            for (text, digest) in texts.into_iter().filter(|&(text, digest)| held.get(text, digest).is_none()) {
                if self.texts.len() == most {
                    return completed;
                }
                self.texts.insert(text, digest);
            }
        }
        records.len()
    }

    /// Drops the texts that have come, or all of them once their time is up.
    pub fn review(&mut self, held: BodyReader, now: Millis) {
        let (before, is_overdue) = (self.texts.len(), now - self.since >= GIVE_UP_AFTER);
        self.texts.retain(|&text, &mut digest| !is_overdue && held.get(text, digest).is_none());
        self.has_changed |= self.texts.len() < before;
    }

    pub fn save_if_changed(&mut self, disk: &mut dyn Disk) {
        match std::mem::take(&mut self.has_changed) {
            true if self.texts.is_empty() => disk.delete(Table::State, KEY),
            true => disk.save(Table::State, KEY, self),
            false => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::Request;
    use floodline_fleet::Role::{Shelter, Truck};
    use serde_json::json;

    use crate::Source;
    use crate::testbed::{Testbed, noise};

    const FAR: usize = 3;
    const TRUCK: usize = 4;

    fn lacking(bed: &Testbed, records: &[floodline_record::RecordId]) -> usize {
        let far = &bed.devices[FAR];
        let is_whole = |id| far.bodies().of_record(&far.local().own_copy(id).unwrap(), &[]).len() == 1;
        records.iter().filter(|&&id| !is_whole(id)).count()
    }

    /// The texts rest at three shelters, and the fourth has only their summaries.
    fn far_shelter(texts: usize) -> (Testbed, Vec<floodline_record::RecordId>) {
        let mut bed = Testbed::divided(&[Shelter, Shelter, Shelter, Shelter, Truck].map(|role| (role, Some(0))));
        let records = Vec::from_iter((0..texts).map(|n| bed.create(0, json!({"text": noise(n, 100)}))));
        [1, 2, 1, 2].into_iter().for_each(|other| bed.meet(other, 0));
        [0, FAR].into_iter().for_each(|camp| bed.meet(TRUCK, camp));
        assert_eq!(lacking(&bed, &records), texts);
        (bed, records)
    }

    #[test]
    fn one_round_brings_more_texts_than_single_fetches_have_room_for_and_leaves_them_that_room() {
        let (mut bed, records) = far_shelter(1500);
        bed.ask(FAR, Request::Fetch(records[0]));
        let room = bed.devices[FAR].fetch_requests.room_for_a_batch();
        assert_eq!(bed.devices[FAR].send_for_texts(&records), records.len());
        assert_eq!(bed.devices[FAR].fetch_requests.room_for_a_batch(), room);
        bed.wait(crate::Millis::seconds(5));
        bed.restart(FAR, false);
        bed.wait(crate::Millis::minutes(1));
        [FAR, 0, FAR].into_iter().for_each(|camp| bed.meet(TRUCK, camp));
        assert_eq!(lacking(&bed, &records), 0);
        assert!(bed.devices[FAR].fetch_requests.asks().bodies.is_empty());
    }

    #[test]
    fn what_one_round_cannot_bring_is_counted_and_comes_by_drive() {
        let (mut bed, records) = far_shelter(super::MAX_BULK_TEXTS_IF_DIVIDED + 10);
        assert_eq!(bed.devices[FAR].send_for_texts(&records), super::MAX_BULK_TEXTS_IF_DIVIDED);
        let drive = bed.fill_drive(0);
        bed.take_drive(FAR, &drive, Source::Trusted);
        assert_eq!(lacking(&bed, &records), 0);
    }
}
