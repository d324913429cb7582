//! `late`: says which contacts delayed the summaries of a run.

use std::path::PathBuf;

use clap::Args;
use floodline_check::History;
use floodline_lab::{LabError, Lateness, Outcome, Scenario};

#[derive(Args)]
pub struct Arguments {
    scenario: PathBuf,
    /// The folder that `sim` wrote for that scenario.
    result: PathBuf,
    /// How many sightings to follow.
    #[arg(long, default_value_t = 300)]
    sightings: usize,
    /// How many shelters to follow each one to.
    #[arg(long, default_value_t = 16)]
    shelters: usize,
}

pub fn explain(Arguments { scenario, result, sightings, shelters }: Arguments) -> Result<(), LabError> {
    let (scenario, contact_bytes) = (Scenario::read(&scenario)?, Outcome::read_contact_bytes(&result)?);
    let history = History::load(&result.join(History::FILE)).map_err(LabError::setup)?;
    let sizes = (history.devices.len(), contact_bytes.len());
    if !history.every_commit || sizes != (scenario.devices.len(), scenario.contacts.len()) {
        return Err(LabError::in_file(&result)("this is not what `sim` wrote for that scenario"));
    }
    print!("{}", Lateness::explain(&scenario, &history, &contact_bytes, sightings, shelters));
    Ok(())
}
