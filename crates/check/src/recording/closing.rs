//! The questions that are asked at the end of a run, to see whether it converged.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodline_api::{DeviceId, RecordId, Request, Stage};
use floodline_fleet::Role;

use super::{Recorder, lock};
use crate::history::{Fate, What};

/// Records are sampled further until their reads number about this many.
const MOST_READS: usize = 200_000;
/// A record that was read this shortly before the end is in the sample too. Its reader may be polling, and a read that
/// came after the end would otherwise be judged as if no other shelter had the record.
const STILL_POLLED_FOR: Duration = Duration::from_hours(2);

impl Recorder {
    /// Reads of each record at every shelter and at every device that has written or read it, and the stage
    /// of each write that is not known to be lasting. The lab asks them all, and then calls `finish`.
    ///
    /// Recorders that each saw a part of the run must ask about the same records, and are given `all` that there are.
    pub fn closing_requests(&self, at: Duration, all: Option<Vec<RecordId>>) -> Vec<(DeviceId, Request)> {
        let shelters = self.devices.iter().zip(1..).filter(|(device, _)| device.role == Role::Shelter);
        let shelters: BTreeSet<_> = shelters.map(|(_, id)| DeviceId(id)).collect();

        let mut readers = BTreeMap::<RecordId, BTreeSet<DeviceId>>::new();
        let (mut unsettled, mut destroyed, mut polled) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for event in lock(&self.events).iter() {
            match &event.what {
                What::Wrote(write) => {
                    readers.entry(write.record).or_default().insert(event.device);
                    unsettled.extend(write.asked.map(|_| write.id));
                }
                What::Read { record, .. } => {
                    readers.entry(*record).or_default().insert(event.device);
                    polled.extend((event.at + STILL_POLLED_FOR >= at).then_some(*record));
                }
                What::Reached(update, Stage::Lasting) => _ = unsettled.remove(update),
                What::Befell(Fate::Destroyed) => _ = destroyed.insert(event.device),
                _ => {}
            }
        }
        self.note(at, DeviceId(1), What::Closing);

        let mut reads: usize = readers.values().map(|devices| devices.len() + shelters.len()).sum();
        if let Some(all) = all {
            let followed = all.into_iter().filter(|record| self.follows(*record));
            readers = followed.map(|record| (record, readers.remove(&record).unwrap_or_default())).collect();
            reads = readers.len() * (shelters.len() + 1);
        }
        let mut requests = Vec::new();
        let step = reads.div_ceil(MOST_READS).max(1);
        for (number, (record, devices)) in readers.into_iter().enumerate() {
            if number % step == 0 || polled.contains(&record) {
                requests.extend(devices.union(&shelters).map(|device| (*device, Request::Read(record))));
            }
        }
        requests.extend(unsettled.into_iter().map(|update| (update.writer.device, Request::Stage(update))));
        if !lock(&self.erasures).is_empty() {
            requests.extend((1..=self.devices.len() as u32).map(|device| (DeviceId(device), Request::Erasures)));
        }
        requests.retain(|(device, _)| !destroyed.contains(device));
        requests
    }
}
