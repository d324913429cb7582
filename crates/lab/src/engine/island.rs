//! One spell being played: a group of devices, their radios, and a clock that skips to whatever is next.

use std::any::Any;
use std::collections::{BTreeMap, VecDeque};

use floodline_record::Timestamp;
use floodline_replica::{Millis, Now};

use super::labels::Label;
use super::plan::Spell;
use super::radio::Medium;
use super::shared::Shared;
use super::split::Signal;
use super::station::{Due, Station};
use crate::device::{Input, Output, Trouble, Turn};
use crate::observer::{Happening, Occasion};
use crate::{LabError, Time};

/// An index into an island's stations.
pub type Slot = usize;

pub enum Item {
    At(Slot, Due),
    /// That medium has finished a packet.
    Aired(usize),
    /// Beacons have changed.
    Listen,
}

pub struct Island<'a> {
    pub shared: &'a Shared,
    pub spell: &'a Spell,
    pub stations: Vec<Station>,
    pub now: Time,
    pub media: Vec<Medium>,
    pub listening: bool,
    /// For the conductor, if this is a guest's own island. The radio is then there, and not here.
    pub signals: Option<Vec<Signal>>,
    /// Things due at one time happen in the order in which they were put here.
    agenda: BTreeMap<(Time, u64), Item>,
    scheduled: u64,
    to_step: VecDeque<Slot>,
    begun: bool,
    /// Whom to blame for a panic.
    busy: Slot,
}

impl<'a> Island<'a> {
    pub fn new(shared: &'a Shared, spell: &'a Spell, stations: Vec<Station>) -> Self {
        let (media, listening, signals, agenda, scheduled, to_step, begun, busy) = Default::default();
        Self {
            shared,
            spell,
            stations,
            now: spell.from,
            media,
            listening,
            signals,
            agenda,
            scheduled,
            to_step,
            begun,
            busy,
        }
    }

    /// Plays to the spell's end, or until it needs the id of a record that another camp has yet to make.
    pub fn play(&mut self) -> Result<Option<&'a Label>, LabError> {
        let awaited = self.play_before(self.spell.to)?;
        if awaited.is_none() {
            self.end();
        }
        Ok(awaited)
    }

    pub fn play_before(&mut self, limit: Time) -> Result<Option<&'a Label>, LabError> {
        if !std::mem::replace(&mut self.begun, true) {
            self.begin();
        }
        while !self.shared.settings.progress.is_interrupted() {
            let next = self.agenda.first_key_value().filter(|((at, _), _)| *at < limit);
            // A device takes all of an instant's inputs in one step.
            if next.is_none_or(|((at, _), _)| *at > self.now)
                && let Some(slot) = self.to_step.pop_front()
            {
                self.step(slot)?;
                continue;
            }
            let Some((&(at, _), item)) = next else { return Ok(None) };
            if let Item::At(slot, Due::Visit(visit)) = *item
                && let Some(label) = self.awaited_label(slot, visit, at)
            {
                return Ok(Some(label));
            }
            self.now = at;
            match self.agenda.pop_first().expect("it was just seen").1 {
                Item::At(slot, due) => self.handle(slot, due)?,
                Item::Aired(medium) => self.aired(medium),
                Item::Listen => self.listen(),
            }
        }
        Err(LabError::Interrupted)
    }

    fn begin(&mut self) {
        let mut arrived = Vec::new();
        for (slot, &(_, camp)) in self.spell.devices.iter().enumerate() {
            for (at, due) in std::mem::take(&mut self.stations[slot].agenda) {
                self.schedule(at, slot, due);
            }
            if std::mem::replace(&mut self.stations[slot].camp, camp) != camp {
                self.observe(slot, Happening::Moved(camp.map(|camp| &*self.shared.geography.camps[camp])));
                arrived.push(slot);
            }
        }
        self.open_media(&arrived);
        self.spread_rumours();
    }

    pub fn next_due(&self) -> Option<Time> {
        self.agenda.first_key_value().map(|((at, _), _)| *at)
    }

    pub fn end(&mut self) {
        self.now = self.spell.to;
        self.close_media();
        for ((at, _), item) in std::mem::take(&mut self.agenda) {
            if let Item::At(slot, due) = item {
                self.stations[slot].agenda.push((at, due));
            }
        }
    }

    fn handle(&mut self, slot: Slot, due: Due) -> Result<(), LabError> {
        self.busy = slot;
        match due {
            Due::Wake if self.stations[slot].alarm == Some(self.now) => {
                self.stations[slot].alarm = None;
                match self.stations[slot].wake.take_if(|wake| *wake <= self.now) {
                    Some(_) => self.rouse(slot),
                    None => self.set_alarm(slot),
                }
            }
            Due::Wake => {}
            Due::Rouse => self.rouse(slot),
            Due::Arrival(wire, arrival) => self.arrive(slot, wire, arrival),
            Due::Connected(wire) => self.offer(slot, wire),
            Due::Drained(wire) => self.drained(slot, wire),
            Due::Events => self.start_visits(slot),
            Due::Visit(visit) => self.go_on(slot, visit),
            Due::GiveUp(visit) => self.give_up(slot, visit),
            Due::Sweep => self.sweep(slot),
            Due::Fault { kind, span, image } => self.strike(slot, kind, span, image)?,
            Due::KeepImage(image) => self.keep_image(slot, image)?,
            Due::ComeBack => self.come_back(slot)?,
            Due::Unhang => {
                self.stations[slot].hangs -= 1;
                self.come_back(slot)?;
            }
            Due::Hourly => {
                let station = &mut self.stations[slot];
                station.tally.note_disk(station.device.disk_use());
                self.show_disk(slot, Occasion::Hourly)?;
                self.schedule(self.now + Time::hours(1), slot, Due::Hourly);
            }
            Due::ShortPass { begins } => self.read_meter(slot, begins),
            Due::Closing => self.take_last_measurements(slot),
        }
        Ok(())
    }

    pub fn step(&mut self, slot: Slot) -> Result<(), LabError> {
        self.busy = slot;
        let (at, now) = (self.now, self.clock(slot));
        let station = &mut self.stations[slot];
        station.awaits_step = false;
        if station.away.is_some() {
            return self.step_away(slot);
        } else if !station.is_up() {
            return Ok(());
        } else if let Some((_, turn)) = station.computing.take_if(|(until, _)| *until <= at) {
            self.act_on(slot, turn);
            if !self.stations[slot].inputs.is_empty() || !self.stations[slot].calls.is_empty() {
                self.rouse(slot);
            }
            return Ok(());
        } else if station.computing.is_some() {
            return Ok(());
        }
        station.tally.steps += 1;
        let (inputs, calls) = (std::mem::take(&mut station.inputs), std::mem::take(&mut station.calls));
        let turn = match station.device.step(at, now, inputs, calls) {
            Ok(turn) => turn,
            Err(trouble) => return self.fail(slot, trouble),
        };
        if let Some(step) = station.device.take_worst_step() {
            self.observe(slot, Happening::Worked(&step));
        }
        self.check_cache(slot)?;
        let station = &mut self.stations[slot];
        match station.device.computing_time() {
            Time::ZERO => self.act_on(slot, turn),
            time => {
                (station.computing, station.tally.computed) = (Some((at + time, turn)), station.tally.computed + time);
                self.schedule(at + time, slot, Due::Rouse);
            }
        }
        Ok(())
    }

    /// A cache keeps only what its hub watches. That is checked after each step of a story or a hostile world.
    fn check_cache(&self, slot: Slot) -> Result<(), LabError> {
        const MOST_RECORDS: usize = 512;
        let find_unwatched = || {
            let member = self.stations[slot].device.watching()?;
            let hub = self.stations.iter().find(|station| Some(station.id()) == member.hub())?;
            member.find_unwatched(&hub.device.watching()?, MOST_RECORDS)
        };
        let is_followed_closely = self.shared.settings.observer.as_ref().is_some_and(|it| it.wants_commits());
        match is_followed_closely.then(find_unwatched).flatten() {
            Some(record) => {
                Err(self
                    .breakdown(slot, Trouble::Breakdown(format!("its hub does not watch {record}, which it keeps"))))
            }
            None => Ok(()),
        }
    }

    fn act_on(&mut self, slot: Slot, turn: Turn) {
        let soonest = self.clock(slot).steady.0 + 1;
        self.stations[slot].wake = turn.wake.map(|wake| Time::millis(wake.0.clamp(soonest, 1 << 48) as i64));
        self.set_alarm(slot);
        // First, since a write may be acknowledged and reach a stage in one turn.
        for (ticket, response) in turn.responses {
            self.answered(slot, ticket, response);
        }
        turn.outputs.into_iter().for_each(|output| self.output(slot, output));
    }

    pub fn output(&mut self, slot: Slot, output: Output) {
        match output {
            Output::Staged { update, stage } => self.note_stage(slot, update, stage),
            Output::News => self.note_news(slot),
            output if self.signals.is_some() => self.signal(Signal::Radio(output)),
            Output::Beacon(beacon) => self.set_beacon(slot, beacon),
            Output::HubTag(hub_tag) => self.set_membership(slot, hub_tag),
            Output::Dial { link, address } => self.dial(slot, link, address),
            Output::Send { link, bytes, more } => self.send(slot, link, bytes, more),
            Output::Close(link) => self.hang_up(slot, link),
        }
    }

    /// Most timers are called off, so an alarm that is too early is left to ring, and set again then.
    pub fn set_alarm(&mut self, slot: Slot) {
        let station = &mut self.stations[slot];
        if let Some(wake) = station.wake.filter(|&wake| station.alarm.is_none_or(|alarm| wake < alarm)) {
            station.alarm = Some(wake);
            self.schedule(wake, slot, Due::Wake);
        }
    }

    pub fn clock(&self, slot: Slot) -> Now {
        let wall = self.shared.start.0 + (self.now + self.stations[slot].skew).0.div_euclid(1_000_000);
        Now { wall: Timestamp(wall), steady: Millis(self.now.0 as u64 / 1000) }
    }

    pub fn put(&mut self, at: Time, item: Item) {
        self.scheduled += 1;
        self.agenda.insert((at.max(self.now), self.scheduled), item);
    }

    pub fn schedule(&mut self, at: Time, slot: Slot, due: Due) {
        self.put(at, Item::At(slot, due));
    }

    pub fn give(&mut self, slot: Slot, input: Input) {
        self.stations[slot].inputs.push(input);
        self.rouse(slot);
    }

    /// Has the device take a step before the clock moves on.
    pub fn rouse(&mut self, slot: Slot) {
        if !std::mem::replace(&mut self.stations[slot].awaits_step, true) {
            self.to_step.push_back(slot);
        }
    }

    pub fn slot_of(&self, device: usize) -> Option<Slot> {
        self.spell.devices.binary_search_by_key(&device, |&(device, _)| device).ok()
    }

    pub fn observe(&self, slot: Slot, happening: Happening<'_>) {
        if let Some(observer) = self.shared.settings.observer.as_ref().filter(|_| self.stations[slot].away.is_none()) {
            observer.observe(self.now, self.stations[slot].id(), happening);
        }
    }

    pub fn show_disk(&mut self, slot: Slot, occasion: Occasion) -> Result<(), LabError> {
        self.shared.show_disk(&mut self.stations[slot], self.now, occasion)
    }

    pub fn breakdown(&self, slot: Slot, trouble: Trouble) -> LabError {
        self.shared.breakdown(&self.stations[slot], self.now, trouble)
    }

    pub fn panicked(&self, panic: &(dyn Any + Send)) -> LabError {
        let message = panic.downcast_ref::<String>().map(|text| &**text).or(panic.downcast_ref::<&str>().copied());
        self.breakdown(self.busy, Trouble::Breakdown(format!("panic: {}", message.unwrap_or("with no message"))))
    }
}
