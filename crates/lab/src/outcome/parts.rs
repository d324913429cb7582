//! What one host measured of a scenario that was split, and how the parts become one result.

use std::path::{Path, PathBuf};

use floodline_check::History;
use serde::{Deserialize, Serialize};

use super::Outcome;
use crate::{LabError, Scenario, Share};

#[derive(Serialize, Deserialize)]
pub struct Part {
    number: usize,
    hosts: usize,
    /// The host of each device.
    owners: Vec<usize>,
    outcome: Outcome,
    history: History,
}

impl Part {
    pub const FILE: &str = "part.bin";

    pub fn new(share: &Share, scenario: &Scenario, outcome: Outcome, history: History) -> Self {
        Self { number: share.number, hosts: share.hosts.len(), owners: share.owners(scenario), outcome, history }
    }

    pub fn save(&self, folder: &Path) -> Result<(), LabError> {
        let (path, bytes) = (folder.join(Self::FILE), postcard::to_stdvec(self).expect("a part always encodes"));
        zstd::encode_all(&*bytes, 3).and_then(|packed| std::fs::write(&path, packed)).map_err(LabError::in_file(&path))
    }

    fn load(folder: &Path) -> Result<Self, LabError> {
        let path = folder.join(Self::FILE);
        let bytes = std::fs::File::open(&path).and_then(zstd::decode_all).map_err(LabError::in_file(&path))?;
        postcard::from_bytes(&bytes).map_err(LabError::in_file(&path))
    }

    /// As if one host had played it all.
    pub fn merge(folders: &[PathBuf]) -> Result<(Outcome, History), LabError> {
        let mut parts = folders.iter().map(|folder| Self::load(folder)).collect::<Result<Vec<_>, _>>()?;
        parts.sort_by_key(|part| part.number);
        let fits = |(number, part): (usize, &Self)| {
            (part.number, part.hosts) == (number, parts.len()) && part.outcome.heading == parts[0].outcome.heading
        };
        if parts.is_empty() || !parts.iter().enumerate().all(fits) {
            return Err(LabError::Setup("give the folder of every share of one run, each once".into()));
        }
        let Self { owners, mut outcome, history, .. } = parts.remove(0);
        let mut histories = vec![history];
        for part in parts {
            let tallies = outcome.tallies.iter_mut().zip(part.outcome.tallies).zip(&owners);
            tallies.filter(|&(_, &owner)| owner == part.number).for_each(|((ours, theirs), _)| *ours = theirs);
            outcome.contact_bytes.iter_mut().zip(part.outcome.contact_bytes).for_each(|(sum, bytes)| *sum += bytes);
            outcome.camp_bytes += part.outcome.camp_bytes;
            histories.push(part.history);
        }
        Ok((outcome, History::merge(histories, &owners)))
    }
}
