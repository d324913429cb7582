//! Follows one sighting, and tells what becomes of it. Each line rests on a disk's rows or a device's answer.

use floodline_api::{Create, Kind, Reading, Reply, Request, Search, Stage};
use floodline_fleet::Role;

use super::living::{Living, id};
use super::scene::{Followed, Hold, Sighting};
use crate::{LabError, Time};

const NOTE: &str = "Came down from the upper farms by boat this morning, with her two grandchildren. All three are \
    well, and staying in the school hall. She asks that someone tell her son.";

impl Living {
    pub fn ask(&mut self, member: usize, request: Request) -> Result<Option<Reply>, LabError> {
        if self.members[member].destroyed {
            return Ok(None);
        }
        Ok(self.valley.ask(id(member), request)?.and_then(|response| response.result.ok()))
    }

    pub fn log_sighting(&mut self, member: usize, name: String) -> Result<(), LabError> {
        let (writer, camp) = (self.members[member].name.clone(), self.members[member].camp.clone());
        let place = format!("{} school", camp.as_deref().unwrap_or("Roadside"));
        let fields = [("name", &*name), ("status", "alive"), ("place", &place), ("text", NOTE)];
        let fields = fields.into_iter().map(|(field, value)| (field.into(), value.into())).collect();
        match self.ask(member, Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None }))? {
            Some(Reply::Written(written)) => {
                self.say(format!("A responder logs {name}, alive at {place}, on {writer}. It is saved on that disk."));
                self.follow(Sighting { record: written.record, name, writer });
                self.read_soon(self.valley.now(), |other| other.camp == camp);
                self.read_soon(self.valley.now() + Time::minutes(1), |other| other.is_headquarters);
            }
            _ => self.say(format!("{writer} refused that sighting.")),
        }
        Ok(())
    }

    pub fn follow(&mut self, sighting: Sighting) {
        for (member, holdings) in self.members.iter_mut().zip(&self.holdings) {
            member.holds = holdings.of(sighting.record);
        }
        let holders: Vec<String> =
            self.members.iter().filter(|it| it.holds > Hold::Nothing).map(|it| it.name.clone()).collect();
        self.read_soon(self.valley.now(), |member| holders.contains(&member.name));
        self.followed =
            Some(Followed { sighting, stage: Stage::Saved, is_abroad: false, found_at: Vec::new(), opened: false });
    }

    /// The member's disk has just been read.
    pub fn follow_to(&mut self, member: usize) -> Result<(), LabError> {
        let Some(mut followed) = self.followed.take() else { return Ok(()) };
        let (record, name) = (followed.sighting.record, self.members[member].name.clone());
        let holds = self.holdings[member].of(record);
        let held = std::mem::replace(&mut self.members[member].holds, holds);
        let is_writer = name == followed.sighting.writer;
        match (self.members[member].role, holds) {
            _ if holds <= held || is_writer => {}
            _ if self.members[member].is_headquarters => {
                let what = if holds == Hold::Whole { "The whole record" } else { "Its summary" };
                self.say(format!(
                    "{what} goes up a link to the headquarters, which passes news on to every linked camp."
                ));
                let linked = self.linked.clone();
                self.read_soon(self.valley.now(), |other| {
                    other.camp.as_ref().is_some_and(|camp| linked.contains(camp))
                });
            }
            (Role::Handheld, Hold::Whole) => {
                self.say(format!("{name} keeps a whole copy, so that losing a phone loses nothing."))
            }
            (Role::Shelter, Hold::Whole) => self.say(format!("{name} has the whole record on its disk.")),
            (Role::Truck | Role::Drone, Hold::Whole) => {
                self.say(format!("{name} passes, and takes on the whole record."))
            }
            (Role::Truck | Role::Drone, _) => self.say(format!("{name} passes, and takes on its summary.")),
            _ => {}
        }
        if self.holdings[member].in_cores.contains(&record) && !std::mem::replace(&mut followed.is_abroad, true) {
            self.say(format!("{name} has it as a core, which carries one district's summaries to the others."));
        }
        if is_writer {
            self.ask_stage(member, &mut followed)?;
        }
        if self.is_shelter(member) && holds > Hold::Nothing {
            self.look_for_it(member, &mut followed)?;
        }
        self.followed = Some(followed);
        Ok(())
    }

    fn ask_stage(&mut self, writer: usize, followed: &mut Followed) -> Result<(), LabError> {
        if let Some(Reply::Stage(stage)) = self.ask(writer, Request::Stage(followed.sighting.record))?
            && stage > std::mem::replace(&mut followed.stage, stage)
        {
            let meaning = match stage {
                Stage::Lasting => "lasting: three shelters in different camps hold it whole",
                _ => "custodied: three disks hold it whole, one of them a shelter's",
            };
            self.say(format!("Signed receipts reach {}. The sighting is {meaning}.", followed.sighting.writer));
        }
        Ok(())
    }

    fn look_for_it(&mut self, shelter: usize, followed: &mut Followed) -> Result<(), LabError> {
        let (record, desk) = (followed.sighting.record, self.members[shelter].name.clone());
        if !followed.found_at.contains(&desk) {
            let typed = misspelt(&followed.sighting.name);
            let search =
                Request::Search(Search { name: typed.clone(), limit: 20, send_out: false, ..Search::default() });
            let Some(Reply::Found(found)) = self.ask(shelter, search)? else { return Ok(()) };
            let Some(hit) = found.hits.iter().find(|hit| hit.record == record) else { return Ok(()) };
            let value = |field| hit.summary.as_ref().and_then(|view| view.value(field)?.as_str()).unwrap_or("unknown");
            let (name, status, place) = (&hit.name, value("status"), value("place"));
            self.say(format!("At {desk}, a search for \u{201c}{typed}\u{201d} now finds {name}: {status}, {place}."));
            followed.found_at.push(desk.clone());
        }
        if !followed.opened && Some(shelter) == self.farthest_shelter(&followed.sighting.writer) {
            let reading = self.ask(shelter, Request::Fetch(record))?;
            followed.opened = matches!(reading, Some(Reply::Reading(Reading::Whole(_))));
            if followed.opened {
                self.say(format!("The family at {desk}, never in range of the writer, opens the whole record."));
            }
        }
        Ok(())
    }

    fn farthest_shelter(&self, writer: &str) -> Option<usize> {
        let camp_of = |camp: &Option<String>| self.camps.iter().position(|it| Some(it) == camp.as_ref()).unwrap_or(0);
        let origin = camp_of(&self.members.iter().find(|member| member.name == writer)?.camp);
        let shelters = (0..self.members.len()).filter(|&member| self.is_shelter(member));
        shelters.max_by_key(|&shelter| camp_of(&self.members[shelter].camp).abs_diff(origin))
    }
}

/// As a tired volunteer might type it.
fn misspelt(name: &str) -> String {
    name.strip_suffix('z').map_or_else(|| name.to_lowercase(), |stem| format!("{stem}s"))
}
