//! A scenario as a folder.

use std::fs;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Events, Scenario};
use crate::LabError;

const HEADING: &str = "scenario.json";
const CAMPS: &str = "camps.csv";
const EVENTS: &str = "events.jsonl.zst";

impl Scenario {
    pub fn read(folder: &Path) -> Result<Self, LabError> {
        let path = folder.join(HEADING);
        let text = fs::read(&path)
            .map_err(|error| LabError::in_file(&path)(format!("{error}: give the path of a scenario's folder")))?;
        let scenario = Self {
            heading: serde_json::from_slice(&text).map_err(LabError::in_file(&path))?,
            devices: read_csv(&folder.join("devices.csv"))?,
            camps: if folder.join(CAMPS).exists() { read_csv(&folder.join(CAMPS))? } else { Vec::new() },
            moves: read_csv(&folder.join("moves.csv"))?,
            contacts: read_csv(&folder.join("contacts.csv"))?,
            faults: read_csv(&folder.join("faults.csv"))?,
            events: Events::File(folder.join(EVENTS)),
            probes: read_csv(&folder.join("probes.csv"))?,
            headquarters: Default::default(),
        };
        Ok(Self { headquarters: scenario.likely_headquarters(), ..scenario })
    }

    pub fn write(&self, folder: &Path) -> Result<(), LabError> {
        fs::create_dir_all(folder).map_err(LabError::in_file(folder))?;
        let heading = serde_json::to_string_pretty(&self.heading).expect("a heading always encodes");
        fs::write(folder.join(HEADING), heading + "\n").map_err(LabError::in_file(folder))?;
        write_csv(&folder.join("devices.csv"), "device,role,capacity_bytes,camp", &self.devices)?;
        write_csv(&folder.join(CAMPS), "camp,x_km,y_km,district", &self.camps)?;
        write_csv(&folder.join("moves.csv"), "t,device,camp", &self.moves)?;
        write_csv(&folder.join("contacts.csv"), "start_s,end_s,a,b,bits_per_s", &self.contacts)?;
        write_csv(&folder.join("faults.csv"), "t,device,fault,seconds", &self.faults)?;
        write_csv(&folder.join("probes.csv"), "t,device,record,name,open_at", &self.probes)?;
        self.events.write(&folder.join(EVENTS))
    }
}

pub(crate) fn read_csv<Row: DeserializeOwned>(path: &Path) -> Result<Vec<Row>, LabError> {
    let mut reader = csv::Reader::from_path(path).map_err(LabError::in_file(path))?;
    reader.deserialize().collect::<Result<_, _>>().map_err(LabError::in_file(path))
}

/// The header is given, so that a file with no rows has one too.
pub(crate) fn write_csv<Row: Serialize>(
    path: &Path,
    header: &str,
    rows: impl IntoIterator<Item = Row>,
) -> Result<(), LabError> {
    let write = || -> csv::Result<()> {
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_path(path)?;
        writer.write_record(header.split(','))?;
        rows.into_iter().try_for_each(|row| writer.serialize(row))?;
        Ok(writer.flush()?)
    };
    write().map_err(LabError::in_file(path))
}
