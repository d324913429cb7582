//! Cuts a stretch of time into spells. In a spell, a group of devices is out of range of all others,
//! and nobody comes or goes, so it can be played on its own clock.

use std::collections::{BTreeMap, BTreeSet};

use super::geography::{Camp, Geography, Side};
use crate::Time;

pub struct Spell {
    pub from: Time,
    pub to: Time,
    /// In rising order, each with the camp that it is in.
    pub devices: Vec<(usize, Option<Camp>)>,
    pub meetings: Vec<usize>,
    /// How many earlier spells must end before it starts.
    pub waits_for: usize,
    pub followers: Vec<usize>,
}

#[derive(Clone, Copy)]
enum Change {
    Move(usize, Option<Camp>),
    Open(usize),
    Close(usize),
}

/// In order of their starts.
pub fn spells(geography: &Geography, from: Time, to: Time) -> Vec<Spell> {
    let mut changes: BTreeMap<Time, Vec<Change>> = BTreeMap::from([(from, Vec::new())]);
    let mut moves = geography.moves.clone();
    moves.sort_by_key(|step| step.0);
    for (t, device, camp) in moves {
        changes.entry(t.max(from)).or_default().push(Change::Move(device, camp));
    }
    for (index, meeting) in geography.meetings.iter().enumerate() {
        if meeting.end > meeting.start.max(from) {
            changes.entry(meeting.start.max(from)).or_default().push(Change::Open(index));
            changes.entry(meeting.end).or_default().push(Change::Close(index));
        }
    }
    let mut planner = Planner::new(geography, to);
    for (&t, changes) in changes.range(..to) {
        planner.change(t, changes);
    }
    planner.spells
}

struct Planner<'a> {
    geography: &'a Geography,
    end: Time,
    camp_of: Vec<Option<Camp>>,
    members: Vec<BTreeSet<usize>>,
    open: BTreeSet<usize>,
    /// Each device's latest spell.
    latest: Vec<Option<usize>>,
    spells: Vec<Spell>,
}

impl<'a> Planner<'a> {
    fn new(geography: &'a Geography, end: Time) -> Self {
        let mut members = vec![BTreeSet::new(); geography.camps.len()];
        for (device, home) in geography.homes.iter().enumerate() {
            home.map(|camp| members[camp].insert(device));
        }
        let (camp_of, latest) = (geography.homes.clone(), vec![None; geography.homes.len()]);
        Self { geography, end, camp_of, members, open: BTreeSet::new(), latest, spells: Vec::new() }
    }

    fn change(&mut self, t: Time, changes: &[Change]) {
        let mut unsettled: BTreeSet<usize> = BTreeSet::new();
        if self.spells.is_empty() {
            unsettled.extend(0..self.camp_of.len());
        }
        for &change in changes {
            match change {
                Change::Move(device, camp) => {
                    self.camp_of[device].map(|old| self.members[old].remove(&device));
                    camp.map(|new| self.members[new].insert(device));
                    self.camp_of[device] = camp;
                    unsettled.insert(device);
                }
                Change::Open(meeting) | Change::Close(meeting) => {
                    if !self.open.remove(&meeting) {
                        self.open.insert(meeting);
                    }
                    for side in self.geography.meetings[meeting].sides {
                        unsettled.extend(self.devices_at(self.place(side)));
                    }
                }
            }
        }
        let first_new = self.spells.len();
        while let Some(device) = unsettled.pop_first() {
            if self.latest[device].is_none_or(|spell| spell < first_new) {
                // Ending a spell unsettles all who were in it.
                for ended in self.begin(t, device) {
                    unsettled.extend(self.spells[ended].devices.iter().map(|(device, _)| device));
                }
            }
        }
    }

    /// Starts a spell for everyone connected to the device, and returns the spells that this ends.
    fn begin(&mut self, t: Time, device: usize) -> BTreeSet<usize> {
        let (mut places, mut meetings) = (BTreeSet::new(), BTreeSet::new());
        let mut frontier = vec![self.place(Side::Device(device))];
        while let Some(place) = frontier.pop() {
            if places.insert(place) {
                for &meeting in &self.open {
                    let ends = self.geography.meetings[meeting].sides.map(|side| self.place(side));
                    if ends.contains(&place) {
                        meetings.insert(meeting);
                        frontier.extend(ends);
                    }
                }
            }
        }
        let devices: BTreeSet<usize> = places.into_iter().flat_map(|place| self.devices_at(place)).collect();
        let index = self.spells.len();
        let ended: BTreeSet<usize> = devices.iter().filter_map(|&device| self.latest[device].replace(index)).collect();
        for &spell in &ended {
            self.spells[spell].to = t;
            self.spells[spell].followers.push(index);
        }
        self.spells.push(Spell {
            from: t,
            to: self.end,
            devices: devices.into_iter().map(|device| (device, self.camp_of[device])).collect(),
            meetings: meetings.into_iter().collect(),
            waits_for: ended.len(),
            followers: Vec::new(),
        });
        ended
    }

    /// A camp, or a device on its own.
    fn place(&self, side: Side) -> Side {
        match side {
            Side::Device(device) => self.camp_of[device].map_or(side, Side::Camp),
            Side::Camp(_) => side,
        }
    }

    fn devices_at(&self, place: Side) -> Vec<usize> {
        match place {
            Side::Camp(camp) => self.members[camp].iter().copied().collect(),
            Side::Device(device) => vec![device],
        }
    }
}
