//! A device in a spell that another host conducts. That host has a stand-in for it, which holds its radio.
//! At home it is alone on an island, whose clock moves when the conductor says.

use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;
use floodline_replica::{Heard, HubTag, LinkId};
use serde::{Deserialize, Serialize};

use super::Elsewhere;
use super::mesh::Line;
use crate::device::{Input, Output};
use crate::engine::geography::Camp;
use crate::engine::island::{Island, Slot};
use crate::engine::plan::Spell;
use crate::engine::radio::LinkEnd;
use crate::engine::shared::Shared;
use crate::engine::station::{Due, Station};
use crate::{LabError, Time};

#[derive(Serialize, Deserialize)]
pub enum Word {
    /// The guest hands over its radio, and says when it next has something to do.
    Arrive(Aerial, Option<Time>),
    /// What its radio has received by this time, and the rumours in range if there are more than before.
    Advance(Time, Vec<Input>, Option<FixedBitSet>),
    /// What it did at that time, and when it next has something to do.
    Advanced(Vec<Signal>, Option<Time>),
    /// The spell is over, and it has its radio back.
    Leave(Aerial),
}

/// What a guest does that those in range can notice.
#[derive(Serialize, Deserialize)]
pub enum Signal {
    Radio(Output),
    Down,
    Killed,
    Up,
    /// It has made a watched write.
    Rumour(usize),
}

/// The part of a station that the radio works on.
#[derive(Serialize, Deserialize)]
pub struct Aerial {
    up: bool,
    camp: Option<Camp>,
    beacon: Option<Vec<u8>>,
    heard: Vec<Heard>,
    hub_tag: Option<HubTag>,
    members_heard: BTreeSet<HubTag>,
    links: BTreeMap<LinkId, LinkEnd>,
    next_accepted: u64,
    inputs: Vec<Input>,
    under_way: Vec<(Time, Due)>,
    rumours: FixedBitSet,
}

impl Aerial {
    fn take(station: &mut Station) -> Self {
        let is_radio =
            |(_, due): &mut (Time, Due)| matches!(due, Due::Arrival(..) | Due::Connected(_) | Due::Drained(_));
        Self {
            up: station.is_up(),
            camp: station.camp,
            beacon: station.beacon.take(),
            heard: std::mem::take(&mut station.heard),
            hub_tag: station.hub_tag.take(),
            members_heard: std::mem::take(&mut station.members_heard),
            links: std::mem::take(&mut station.links),
            next_accepted: station.next_accepted,
            inputs: std::mem::take(&mut station.inputs),
            under_way: station.agenda.extract_if(.., is_radio).collect(),
            rumours: station.rumours.clone(),
        }
    }

    fn fit(self, station: &mut Station) {
        (station.beacon, station.heard, station.links) = (self.beacon, self.heard, self.links);
        (station.hub_tag, station.members_heard) = (self.hub_tag, self.members_heard);
        station.next_accepted = self.next_accepted;
        station.inputs.extend(self.inputs);
        station.agenda.extend(self.under_way);
    }
}

/// What a stand-in knows of the device that it stands for.
pub struct Away {
    line: Line,
    has_new_rumours: bool,
}

fn out_of_turn() -> LabError {
    LabError::Setup("another host spoke out of turn: run the same build on all of them".into())
}

/// Waits for the guest to reach the spell.
pub fn receive(device: usize, line: Line) -> Result<Station, LabError> {
    let Word::Arrive(aerial, next) = line.hear()? else { return Err(out_of_turn()) };
    let mut station = Station::new(device, Box::new(Elsewhere), aerial.camp, [0; 32]);
    (station.started, station.outages, station.rumours) = (true, u32::from(!aerial.up), aerial.rumours.clone());
    station.agenda = next.map(|at| (at, Due::Rouse)).into_iter().collect();
    aerial.fit(&mut station);
    station.away = Some(Away { line, has_new_rumours: false });
    Ok(station)
}

/// Gives back a station of this host's own.
pub fn send_home(mut station: Station) -> Option<Station> {
    let Some(away) = station.away.take() else { return Some(station) };
    away.line.say(Word::Leave(Aerial::take(&mut station)));
    None
}

/// Plays a spell as a guest.
pub fn stay(shared: &Shared, spell: &Spell, mut station: Station, line: Line) -> Result<Station, LabError> {
    let devices = spell.devices.iter().copied().filter(|&(device, _)| device == station.index).collect();
    let (meetings, waits_for, followers) = Default::default();
    let alone = Spell { from: spell.from, to: spell.to, devices, meetings, waits_for, followers };
    let aerial = Aerial::take(&mut station);
    let mut island = Island::new(shared, &alone, vec![station]);
    island.signals = Some(Vec::new());
    // Before anything can happen, so that the rumours at the spell's start are heard first.
    island.play_split(spell.from)?;
    line.say(Word::Arrive(aerial, island.next_due()));
    loop {
        match line.hear()? {
            Word::Advance(at, inputs, rumours) => {
                island.now = at;
                rumours.inspect(|rumours| island.hear_rumours(0, rumours, at == spell.from));
                inputs.into_iter().for_each(|input| island.give(0, input));
                island.play_split(at + Time(1))?;
                line.say(Word::Advanced(island.signals.replace(Vec::new()).unwrap_or_default(), island.next_due()));
            }
            Word::Leave(aerial) => {
                island.end();
                let mut station = island.stations.pop().expect("it was put there");
                aerial.fit(&mut station);
                return Ok(station);
            }
            Word::Arrive(..) | Word::Advanced(..) => return Err(out_of_turn()),
        }
    }
}

impl Island<'_> {
    /// Plays what is due before `limit`, and waits for any record that it needs.
    pub fn play_split(&mut self, limit: Time) -> Result<(), LabError> {
        let (shared, split) = (self.shared, self.shared.split.as_ref().expect("the valley is split"));
        while let Some(label) = self.play_before(limit)? {
            split.mesh.learn_until(&shared.labels, || label.is_decided())?;
        }
        Ok(())
    }

    /// On a guest's own island, this is for its conductor.
    pub fn signal(&mut self, signal: Signal) {
        if let Some(signals) = &mut self.signals {
            signals.push(signal);
        }
    }

    pub fn pass_on_rumours(&mut self, slot: Slot) {
        if let Some(away) = &mut self.stations[slot].away {
            away.has_new_rumours = true;
            self.rouse(slot);
        }
    }

    /// A stand-in's step: the guest plays all that it has to do at this instant.
    pub fn step_away(&mut self, slot: Slot) -> Result<(), LabError> {
        let station = &mut self.stations[slot];
        let inputs = if station.is_up() { std::mem::take(&mut station.inputs) } else { Vec::new() };
        let away = station.away.as_mut().expect("it is a stand-in");
        let rumours = std::mem::take(&mut away.has_new_rumours).then(|| station.rumours.clone());
        away.line.say(Word::Advance(self.now, inputs, rumours));
        let Word::Advanced(signals, next) = away.line.hear()? else { return Err(out_of_turn()) };
        station.wake = next;
        self.set_alarm(slot);
        for signal in signals {
            match signal {
                Signal::Radio(output) => self.output(slot, output),
                Signal::Down => {
                    self.stations[slot].outages = 1;
                    self.leave_range(slot);
                }
                Signal::Killed => self.stations[slot].silence(),
                Signal::Up => {
                    self.stations[slot].outages = 0;
                    self.enter_range(slot);
                }
                Signal::Rumour(watch) => self.start_rumour(watch),
            }
        }
        Ok(())
    }
}
