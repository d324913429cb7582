//! Writes as fast as a store acknowledges, kills it at the last acknowledgement, and counts what comes back.

use std::path::Path;

use anyhow::{Result, bail};
use floodline_api::{Create, DeviceId, Kind, Reading, Reply, Request};
use floodline_fleet::Role;
use floodline_lab::scenario::{DeviceSpec, Fault, FaultKind};
use floodline_lab::{Processes, Scenario, Settings, Time, Valley};

use crate::process::Process;
use crate::store::{Store, Update, id_of, name_of};

pub const WRITES: u32 = 200;

fn sighting(number: u32) -> Create {
    let fields =
        [("name".into(), format!("Guest {number}").into()), ("text".into(), "Seen at the weir. ".repeat(130).into())];
    Create { kind: Kind::Sighting, about: None, fields: fields.into(), key: None }
}

pub fn lost_by_peer(store: &mut dyn Store, folder: &Path) -> Result<usize> {
    let process = Process::start(store, folder, &[])?;
    for number in 1..=WRITES {
        let Create { kind, fields, .. } = sighting(number);
        store.write(&Update { name: name_of(id_of(0, number)), kind: Some(kind), set: fields, ..Update::default() })?;
    }
    drop(process);
    let _process = Process::start(store, folder, &[])?;
    Ok(WRITES as usize - store.held()?.len())
}

/// Here the kill also takes whatever was not synced.
pub fn lost_by_floodline(host: &Processes) -> Result<usize> {
    let scenario =
        Scenario { devices: vec![DeviceSpec::usual("s", Role::Shelter, Some("c".into()))], ..Scenario::default() };
    let mut valley = Valley::new(&scenario, host, Settings::default())?;
    valley.run_until(Time::minutes(1))?;
    let mut records = Vec::new();
    for number in 1..=WRITES {
        match valley.ask(DeviceId(1), Request::Create(sighting(number)))?.map(|response| response.result) {
            Some(Ok(Reply::Written(written))) => records.push(written.record),
            answer => bail!("a write was answered with {answer:?}"),
        }
    }
    valley.add_fault(Fault { t: valley.now(), device: "s".into(), kind: FaultKind::Crash, span: Time::seconds(1) })?;
    valley.run_until(valley.now() + Time::minutes(1))?;
    let mut lost = 0;
    for record in records {
        let answer = valley.ask(DeviceId(1), Request::Read(record))?.map(|response| response.result);
        lost += usize::from(!matches!(answer, Some(Ok(Reply::Reading(Reading::Whole(_))))));
    }
    Ok(lost)
}
