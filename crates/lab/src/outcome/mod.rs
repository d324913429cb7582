//! What a run measured, and the result files.

mod parts;
mod printing;
mod short_passes;
mod spread;
mod summary;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use floodline_api::{Stage, Status, Traffic, UpdateId};
use floodline_fleet::Role;
pub use parts::Part;
use serde::{Deserialize, Serialize};
#[cfg(target_os = "linux")]
pub(crate) use short_passes::USEFUL;
pub use short_passes::{Meter, SHORT_PASS, ShortPasses};
pub use spread::Spread;
pub use summary::{Summary, Timing, Waits};

use crate::device::DiskUse;
use crate::scenario::{CampSpec, DeviceSpec, Heading, read_csv, write_csv};
use crate::{LabError, Time};

#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub heading: Heading,
    pub devices: Vec<DeviceSpec>,
    pub camps: Vec<CampSpec>,
    /// One for each device.
    pub tallies: Vec<Tally>,
    pub watched: Vec<Watched>,
    /// For each of the scenario's contacts, as the lab counted them.
    pub contact_bytes: Vec<u64>,
    /// Those of the contacts that were metered as short passes.
    pub short_contacts: Vec<usize>,
    /// Those of the contacts that join two parts of one camp. Their bytes are that camp's, and no pass's.
    pub standing_contacts: Vec<usize>,
    pub camp_bytes: u64,
    /// From a [`Spread`], if one was watching.
    pub spread: Option<(Waits, Waits)>,
}

/// A write that was timed on its way to every shelter.
#[derive(Serialize, Deserialize)]
pub struct Watched {
    pub sort: Sort,
    pub label: String,
    pub written: Time,
    pub writer: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sort {
    /// One of the scenario's own, timed by searching.
    Probe,
    Report,
    CheckIn,
    /// Of a status.
    Correction,
    Count,
}

/// What was measured at one device.
#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    pub writes: BTreeMap<UpdateId, Write>,
    pub lookups: u64,
    /// What did not go as the scenario said, and how often.
    pub mishaps: BTreeMap<String, u64>,
    /// By index into `Outcome::watched`.
    pub arrivals: BTreeMap<usize, Arrival>,
    /// One for each time that the device ran.
    pub contact_traffic: Vec<Traffic>,
    pub meter: Meter,
    pub refused_carries: u64,
    pub hourly_disk: Vec<u64>,
    pub peak_disk: u64,
    /// The bytes of certificates, vectors, scores and receipts on its disk, when it was last asked.
    pub bookkeeping: u64,
    pub steps: u64,
    pub lost: bool,
    /// It was given a pool in place of an index, so the lab read the probes there and did not search for them.
    pub is_pooled: bool,
    /// The time that it was charged for computing.
    pub computed: Time,
}

/// An acknowledged write, and when its device first said that it had reached each stage.
#[derive(Serialize, Deserialize)]
pub struct Write {
    pub made: Time,
    pub custodied: Option<Time>,
    pub lasting: Option<Time>,
    /// An index into `Outcome::watched`.
    pub probe: Option<usize>,
}

/// A watched write, at a device that was looking out for it.
#[derive(Serialize, Deserialize)]
pub struct Arrival {
    /// The physical limit.
    pub possible: Time,
    pub found: Option<Time>,
    /// Of a probe. It is zero where the probe was only read.
    pub rank: Option<u32>,
    pub at_end: bool,
    pub opened: Option<Time>,
    /// It was there before any link could have brought it.
    pub leaked: bool,
}

impl Write {
    pub(crate) fn new(made: Time, probe: Option<usize>) -> Self {
        Self { made, custodied: None, lasting: None, probe }
    }
}

impl Arrival {
    pub(crate) fn possible_at(possible: Time) -> Self {
        Self { possible, found: None, rank: None, at_end: false, opened: None, leaked: false }
    }
}

impl Tally {
    pub(crate) fn count(&mut self, mishap: String) {
        *self.mishaps.entry(mishap).or_default() += 1;
    }

    pub(crate) fn confirm_stage(&mut self, update: UpdateId, stage: Stage, now: Time) {
        let Some(write) = self.writes.get_mut(&update) else { return };
        for (reached, first) in [(Stage::Custodied, &mut write.custodied), (Stage::Lasting, &mut write.lasting)] {
            if stage >= reached {
                first.get_or_insert(now);
            }
        }
    }

    pub(crate) fn note_status(&mut self, status: &Status) {
        self.contact_traffic.push(status.contact_traffic);
        self.bookkeeping = status.disk.get(crate::ageing::METADATA).copied().unwrap_or(0);
        self.refused_carries += status.refused_carries;
    }

    pub(crate) fn note_disk(&mut self, used: DiskUse) {
        self.hourly_disk.push(used.bytes);
        self.peak_disk = self.peak_disk.max(used.peak_bytes);
    }
}

impl Outcome {
    /// The bytes that crossed each contact, from a result folder.
    pub fn read_contact_bytes(folder: &Path) -> Result<Vec<u64>, LabError> {
        Ok(read_csv::<(usize, u64)>(&folder.join("links.csv"))?.into_iter().map(|(_, bytes)| bytes).collect())
    }

    /// Writes the result files, with the summary as `summary.json`.
    pub fn write(&self, folder: &Path) -> Result<Summary, LabError> {
        fs::create_dir_all(folder).map_err(LabError::in_file(folder))?;
        let label = |watch: usize| &self.watched[watch].label;
        let shelters = self.devices.iter().zip(&self.tallies).filter(|(spec, _)| spec.role == Role::Shelter);
        let arrivals = shelters.flat_map(|(spec, tally)| tally.arrivals.iter().map(move |(&w, it)| (w, spec, it)));
        let finds = arrivals.clone().filter_map(|(watch, shelter, arrival)| {
            // Dated to the write, a leak shows to whoever scores these files too.
            let t = if arrival.leaked { self.watched[watch].written } else { arrival.found? };
            Some((label(watch), &shelter.device, t, arrival.rank?, u8::from(arrival.at_end)))
        });
        let opens = arrivals.filter_map(|(watch, _, arrival)| Some((label(watch), arrival.opened?)));
        let writes = self.tallies.iter().flat_map(|tally| tally.writes.values());
        let custody = writes.filter_map(|write| Some((label(write.probe?), write.custodied?)));
        write_csv(&folder.join("finds.csv"), "record,shelter,t,rank,at_end", finds)?;
        write_csv(&folder.join("opens.csv"), "record,t", opens)?;
        write_csv(&folder.join("custody.csv"), "record,t", custody)?;
        write_csv(&folder.join("links.csv"), "contact,bytes", self.contact_bytes.iter().enumerate())?;

        let (summary, path) = (self.summary(), folder.join(Summary::FILE));
        let json = serde_json::to_string_pretty(&summary).expect("a summary always encodes");
        fs::write(&path, json + "\n").map_err(LabError::in_file(&path))?;
        Ok(summary)
    }
}
