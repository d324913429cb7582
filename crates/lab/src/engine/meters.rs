//! Reads the devices' counters before and after each short pass.

use std::collections::BTreeSet;

use floodline_api::Request;

use super::client::Errand;
use super::geography::Geography;
use super::island::{Island, Slot};
use super::station::{Due, Station};
use crate::outcome::SHORT_PASS;
use crate::{Settings, Time};

/// Has every device that could be at a short pass read its counters before and after. Returns those contacts.
pub fn post(geography: &Geography, settings: &Settings, stations: &mut [Station]) -> Vec<usize> {
    let short = geography.meetings.iter().enumerate().filter(|(_, meeting)| meeting.end - meeting.start < SHORT_PASS);
    let homes = geography.homes.iter().copied().enumerate();
    let haunts: Vec<_> = homes.chain(geography.moves.iter().map(|&(_, device, camp)| (device, camp))).collect();
    for (_, meeting) in short.clone() {
        let present = haunts.iter().filter(|&&(device, camp)| meeting.sides.iter().any(|it| it.holds(device, camp)));
        let all_arrived = meeting.end + settings.latency + Time::millis(1);
        for device in present.map(|&(device, _)| device).collect::<BTreeSet<_>>() {
            let readings = [(meeting.start, true), (all_arrived, false)];
            stations[device].agenda.extend(readings.map(|(at, begins)| (at, Due::ShortPass { begins })));
        }
    }
    short.map(|(contact, _)| contact).collect()
}

impl Island<'_> {
    pub fn read_meter(&mut self, slot: Slot, pass_begins: bool) {
        let passes = &mut self.stations[slot].client.short_passes;
        let in_pass = *passes > 0;
        *passes = if pass_begins { *passes + 1 } else { *passes - 1 };
        if self.stations[slot].is_up() {
            self.ask(slot, Errand::Meter { in_pass }, Request::Status);
        }
    }
}
