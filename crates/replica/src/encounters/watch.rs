//! What a hub notices for its report: how its latest passes went, and which of its camp's devices have gone silent.

use std::collections::{BTreeMap, VecDeque};

use floodline_fleet::CampId;
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use super::reports::{CampState, DAY, MAX_NAMED, Minutes};

/// A day or two of passes.
const PASSES_JUDGED: usize = 8;
/// A responder may be out all day, or switch a phone off for the night.
const SILENT_AFTER: Minutes = DAY;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Watch {
    /// Whether each of the latest passes was too short, oldest first.
    passes: VecDeque<bool>,
    /// Only devices that are enrolled in this camp, so the camp's size bounds it.
    last_seen: BTreeMap<DeviceId, Minutes>,
}

impl Watch {
    pub fn note_pass(&mut self, was_short: bool) {
        self.passes.push_back(was_short);
        if self.passes.len() > PASSES_JUDGED {
            self.passes.pop_front();
        }
    }

    pub fn note_seen(&mut self, device: DeviceId, now: Minutes) {
        self.last_seen.insert(device, now);
    }

    pub fn state(&self, camp: CampId, now: Minutes, is_lost: impl Fn(DeviceId) -> bool) -> CampState {
        let absences = self.last_seen.iter().map(|(&device, &seen)| (now.saturating_sub(seen), device));
        let mut silent = Vec::from_iter(absences.filter(|&(absence, it)| absence >= SILENT_AFTER && !is_lost(it)));
        // Those that have only just gone silent are named, since staff may not know of them yet.
        silent.sort_unstable();
        let named = |&(absence, device): &(Minutes, DeviceId)| (device, (absence / 60).try_into().unwrap_or(u16::MAX));
        CampState {
            camp,
            passes: self.passes.len() as u8,
            short_passes: self.passes.iter().filter(|&&was_short| was_short).count() as u8,
            uplinks: Vec::new(),
            silent: silent.len().try_into().unwrap_or(u16::MAX),
            silent_devices: silent.iter().take(MAX_NAMED).map(named).collect(),
            extras: Default::default(),
        }
    }
}
