//! The writes of one distant district, as cores.
//!
//! Of 100 updates, 24 are new people or sightings, 28 change a roster, 42 change a count and 6 correct a status.
//! Every device restarts daily, so each day has new writers and new streams.

use std::collections::BTreeMap;

use floodline_record::{DeviceId, Draft, Kind, Record, RecordId, Target, Timestamp, Update, UpdateId, Writer};
use floodline_replica::Freight;
use floodline_replica::press::Press;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::Names;
use crate::scenario::words::{ITEMS, place, prose};

/// A camp with more updates than this between two passes seals them as several segments.
const UPDATES_A_CORE: usize = 5000;
/// A full roster is followed by a new one.
const GUESTS_A_ROSTER: usize = 200;

/// A person who must be found by this name.
pub struct Sought {
    pub name: String,
    pub record: RecordId,
}

pub struct District {
    pub press: Press,
    camps: Vec<Camp>,
    rng: ChaCha8Rng,
}

#[derive(Default)]
struct Camp {
    name: String,
    /// Each device's last update. The first device is the hub.
    writers: Vec<UpdateId>,
    supplies: Vec<RecordId>,
    roster: Option<RecordId>,
    /// The guests on that roster, each with the update that last wrote them.
    guests: Vec<(String, UpdateId)>,
    /// People whose status has not been corrected yet.
    people: Vec<RecordId>,
}

impl District {
    pub fn new(press: Press, camps: impl Iterator<Item = (String, Vec<DeviceId>)>, seed: [u8; 32]) -> Self {
        let unwritten = |device| UpdateId { writer: Writer { device, incarnation: 0 }, seq: 0 };
        let camp = |(name, devices): (_, Vec<_>)| Camp {
            name,
            writers: devices.into_iter().map(unwritten).collect(),
            ..Camp::default()
        };
        Self { press, camps: camps.map(camp).collect(), rng: ChaCha8Rng::from_seed(seed) }
    }

    pub fn restart_devices(&mut self) {
        for last in self.camps.iter_mut().flat_map(|camp| &mut camp.writers) {
            last.writer.incarnation = self.rng.r#gen();
        }
    }

    /// Makes at least `count` updates, which are all new people if `only_people`. Also returns one of the people.
    pub fn write(
        &mut self,
        names: &Names,
        now: Timestamp,
        count: usize,
        only_people: bool,
    ) -> (Vec<Freight>, Option<Sought>) {
        let a_camp = count.div_ceil(self.camps.len()).max(1);
        let mut slices = Vec::new();
        for camp in &mut self.camps {
            for first in (0..a_camp).step_by(UPDATES_A_CORE) {
                let updates = (first..a_camp.min(first + UPDATES_A_CORE)).map(|number| {
                    let at = Timestamp(now.0 - 60 * (a_camp - number) as i64 + self.rng.gen_range(0..60));
                    camp.write(&mut self.rng, names, at, only_people)
                });
                let updates: Vec<_> = updates.collect();
                slices.push((camp.writers[0].writer, updates));
            }
        }
        let mut creates = slices.choose(&mut self.rng).into_iter().flat_map(|it| &it.1).filter(|it| it.is_create());
        let sought = creates.find_map(|create| Some(Sought { name: create.names().next()?.1, record: create.id }));
        (slices.into_iter().map(|(hub, updates)| self.press.print(hub, updates)).collect(), sought)
    }
}

fn setting(fields: Value) -> Draft {
    let Value::Object(fields) = fields else { unreachable!("fields are given as an object") };
    Draft { set: fields.into_iter().collect(), ..Draft::default() }
}

impl Camp {
    fn write(&mut self, rng: &mut ChaCha8Rng, names: &Names, at: Timestamp, only_people: bool) -> Update {
        let last = self.writers.choose_mut(rng).expect("a camp has devices");
        last.seq += 1;
        let (id, create) = (*last, |kind| Target::Create { kind, about: None });
        let (target, draft, replaced) = match if only_people { 0 } else { rng.gen_range(0..100) } {
            24..52 => match self.roster.filter(|_| self.guests.len() < GUESTS_A_ROSTER) {
                Some(roster) => {
                    let (draft, replaced) = self.check_in_or_move(rng, names, id);
                    (Target::Edit(roster), draft, replaced)
                }
                None => {
                    (self.roster, self.guests) = (Some(id), Vec::new());
                    (create(Kind::Roster), setting(json!({ "place": place(rng, &self.name) })), None)
                }
            },
            52..94 if let Some(item) = ITEMS.get(self.supplies.len()) => {
                self.supplies.push(id);
                (create(Kind::Supply), setting(json!({ "item": item, "quantity": 1000 })), None)
            }
            52..94 => {
                let add = BTreeMap::from([("quantity".into(), rng.gen_range(-20..0))]);
                (Target::Edit(self.supplies[rng.gen_range(0..ITEMS.len())]), Draft { add, ..Draft::default() }, None)
            }
            94.. if !self.people.is_empty() => {
                let person = self.people.swap_remove(rng.gen_range(0..self.people.len()));
                (Target::Edit(person), setting(json!({ "status": "injured" })), Some(person))
            }
            _ => {
                self.people.push(id);
                let (kind, status) = if rng.r#gen() { (Kind::Person, "missing") } else { (Kind::Sighting, "alive") };
                let fields = json!({
                    "name": names.draw(rng), "status": status, "place": place(rng, &self.name),
                    "age": rng.gen_range(1..90), "sex": if rng.r#gen() { "f" } else { "m" }, "text": prose(rng, 1).repeat(4),
                });
                (create(kind), setting(fields), None)
            }
        };
        let (update, _) = draft.into_update(id, at, target, &Record::default()).expect("these writes are valid");
        Update { replaces: replaced.into_iter().collect(), ..update }
    }

    fn check_in_or_move(&mut self, rng: &mut ChaCha8Rng, names: &Names, id: UpdateId) -> (Draft, Option<UpdateId>) {
        let (number, replaced) = if self.guests.is_empty() || rng.gen_bool(0.4) {
            self.guests.push((names.draw(rng), id));
            (self.guests.len() - 1, None)
        } else {
            let number = rng.gen_range(0..self.guests.len());
            (number, Some(std::mem::replace(&mut self.guests[number].1, id)))
        };
        let guest = json!({ "name": self.guests[number].0, "bed": rng.gen_range(1..500) });
        (setting(json!({ format!("guest/{number}"): guest })), replaced)
    }
}
