//! A USB drive that is carried from one simulated device to the next.

use std::collections::HashSet;

use floodline_api::DeviceId;
use floodline_replica::{Bookmark, BoxId, Consignment, Freight, Replica, Source, unload_in_rounds};

use super::Valley;
use super::station::Due;
use crate::{LabError, Time};

/// It only grows, as a real one does. Whoever takes it vouches for every filler.
#[derive(Default)]
pub struct Drive {
    freight: Vec<Freight>,
    hashes: HashSet<blake3::Hash>,
}

impl Drive {
    /// As `floodline drive fill`.
    fn fill(&mut self, replica: &mut Replica) {
        let mut bookmark = Some(Bookmark::default());
        while let Some(from) = bookmark {
            let loaded = replica.load(from);
            self.freight.extend(loaded.freight.into_iter().filter(|it| self.hashes.insert(blake3::hash(it.bytes()))));
            bookmark = loaded.next;
        }
    }

    /// As `floodline drive take`, with all the freight in one box.
    fn take(&self, replica: &mut Replica) {
        let (freight, last_box) = (self.freight.clone(), BoxId::default());
        let mut consignment = Consignment { freight, source: Source::Trusted, after_segments: false, last_box };
        let taken = unload_in_rounds(vec![0], |_, after_segments| {
            consignment.after_segments = after_segments;
            replica.unload(&consignment).map(Some).ok_or(())
        });
        if let Ok(unloaded) = taken {
            let is_whole = unloaded.early + unloaded.no_room + unloaded.refused == 0;
            replica.finish_unloading(is_whole.then_some(&[last_box]));
        }
    }
}

impl Valley {
    /// The device takes the drive in, and then fills it. One that is down does neither.
    pub fn plug_in(&mut self, device: DeviceId, drive: &mut Drive) -> Result<(), LabError> {
        self.with_replica(device, |replica| drive.take(replica))?;
        self.with_replica(device, |replica| drive.fill(replica))
    }

    /// The device takes a step before, which tells it the time, and one after, which commits.
    fn with_replica(&mut self, device: DeviceId, act: impl FnOnce(&mut Replica)) -> Result<(), LabError> {
        let index = self.index_of(device)?;
        self.stations[index].agenda.push((self.now, Due::Rouse));
        self.run_until(self.now + Time::millis(1))?;
        let station = &mut self.stations[index];
        if station.is_up() {
            let unsupported = || LabError::Scenario("only a simulated device can be given the lab's drive".into());
            act(station.device.replica().ok_or_else(unsupported)?);
            station.agenda.push((self.now, Due::Rouse));
        }
        Ok(())
    }
}
