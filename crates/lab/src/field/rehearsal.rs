//! What happens in the field, and what must come of it.

use std::path::Path;
use std::time::Duration;

use floodline_api::{Found, Protection, Reading, Status, Written};
use floodline_node::Invitation;
use serde_json::Value;

use super::devices::{Devices, wait_for};
use super::network::{Camp, Network};
use crate::LabError;
use crate::scenario::RADIO_BITS_PER_S;

const FLEET: [(&str, &str, Option<Camp>); 7] = [
    ("north-desk", "shelter", Some(Camp::North)),
    ("north-1", "handheld", Some(Camp::North)),
    ("south-desk", "shelter", Some(Camp::South)),
    ("south-1", "handheld", Some(Camp::South)),
    ("south-2", "handheld", Some(Camp::South)),
    ("stolen", "handheld", Some(Camp::South)),
    ("truck", "truck", None),
];
/// Long enough to take in each idle link's probe.
const IDLE_FOR: Duration = Duration::from_secs(60);

/// Long enough to be a body, which travels apart from the name.
const WHAT_WAS_SEEN: &str = "Walking towards the school with her daughter and a blue rucksack; both unhurt.";

struct Rehearsal {
    network: Network,
    devices: Devices,
}

fn expect(held: bool, what: &str) -> Result<(), LabError> {
    if !held {
        return Err(LabError::Setup(format!("it should be that {what}, and it is not")));
    }
    println!("ok: {what}");
    Ok(())
}

fn until(what: &str, mut holds: impl FnMut() -> Result<bool, LabError>) -> Result<(), LabError> {
    let ((), took) = wait_for(what, || Ok(holds()?.then_some(())))?;
    println!("ok: {what}, after {:.2} s", took.as_secs_f64());
    Ok(())
}

fn desk(camp: Camp) -> &'static str {
    if camp == Camp::North { "north-desk" } else { "south-desk" }
}

fn is_linked(status: &Status, to: &str) -> bool {
    status.neighbours.iter().any(|neighbour| neighbour.name == to)
}

pub fn play(program: &Path, crowd: u16) -> Result<(), LabError> {
    let mut rehearsal = Rehearsal { network: Network::build()?, devices: Devices::new(program)? };
    let played = rehearsal.play(crowd);
    if played.is_err() {
        eprint!("{}", rehearsal.devices.logs());
    }
    played
}

impl Rehearsal {
    fn play(&mut self, crowd: u16) -> Result<(), LabError> {
        self.set_up(crowd)?;
        self.take_on_a_volunteer()?;

        println!("\nA phone is stolen in the south, and the north hears of it first.");
        self.devices.run::<Written>("south-1", &["sighting", "Tomas Weber", "--place", "South bridge"])?;
        until("the phone can search until it is revoked", || self.finds("stolen", "Tomas Weber"))?;
        self.devices.run::<Value>("north-desk", &["revoke", "stolen", "--yes"])?;

        println!("\nThe volunteer sees someone.");
        let sighting = ["sighting", "Ana Ruiz", "--place", "North school", "--text", WHAT_WAS_SEEN];
        let record = self.devices.run::<Written>("volunteer", &sighting)?.record.to_string();
        self.devices.run::<Value>("volunteer", &["stage", &record, "--until", "custodied", "--wait", "90"])?;
        expect(!self.finds("south-desk", "Ana Ruiz")?, "the south knows nothing of it yet")?;

        self.visit(Camp::North, |_| Ok(true))?;
        self.arrive(Camp::South)?;
        until("the south finds her", || self.finds("south-desk", "ana ruis"))?;
        self.devices.run::<Found>("south-desk", &["search", "ana ruis"])?;
        until("a handheld in the south finds her too", || self.finds("south-1", "Ana Ruiz"))?;
        until("the south has dropped the stolen phone", || {
            Ok(!is_linked(&self.devices.status("south-desk")?, "stolen"))
        })?;

        until("it has locked itself", || Ok(self.devices.status("stolen")?.protection == Some(Protection::Revoked)))?;
        expect(self.finds("stolen", "Tomas Weber").is_err(), "it no longer shows what it had found")?;

        println!("\nA thief's own program would not lock. To stand for one, the ruling is lifted on that phone alone.");
        self.devices.run::<Value>("stolen", &["reinstate", "stolen", "--yes"])?;

        println!("\nThe family asks for the whole record, and the thief and the stranger try to write.");
        self.devices.run::<Reading>("south-desk", &["fetch", &record])?;
        self.devices.run::<Written>("stolen", &["sighting", "Falk Lindqvist"])?;
        self.devices.run::<Written>("stranger", &["sighting", "Oyelaran Bello"])?;
        self.leave(Camp::South, |_| Ok(true))?;
        self.visit(Camp::North, |field| field.finds("north-desk", "Tomas Weber"))?;
        self.visit(Camp::South, |field| {
            let reading: Reading = field.devices.quietly("south-desk", &["read", &record])?;
            Ok(matches!(&reading, Reading::Whole(view) if view.value("text").is_some_and(|text| text == WHAT_WAS_SEEN)))
        })?;
        self.judge_outsiders(&record)?;

        if crowd > 0 {
            self.measure_idle_air()?;
        }
        self.devices.stop_all()?;
        expect(!self.devices.logs().contains("Ruiz"), "every device stopped cleanly, and no log has her name")?;
        println!("\nThe sighting crossed the valley.");
        Ok(())
    }

    fn set_up(&mut self, crowd: u16) -> Result<(), LabError> {
        println!("The coordinator enrols the fleet, and each device runs `floodline serve`.");
        let crowd: Vec<_> = (0..crowd).map(|number| format!("crowd-{number}")).collect();
        let fleet = FLEET.into_iter().chain(crowd.iter().map(|name| (name.as_str(), "handheld", Some(Camp::North))));
        let camp_name = |camp| match camp {
            Some(Camp::North) => "North",
            Some(Camp::South) => "South",
            None => "",
        };
        let rows: String =
            fleet.clone().map(|(name, role, camp)| format!("{name},{role},{}\n", camp_name(camp))).collect();
        self.devices.write("devices.csv", &format!("name,role,camp\n{rows}"))?;
        self.devices.coordinate(&["fleet", "create", "Elm Valley"])?;
        self.devices.coordinate(&["enrol", "--csv", "devices.csv"])?;
        self.devices.coordinate(&["delegate", "north-desk"])?;
        self.devices.coordinate(&["fleet", "create", "Another", "--fleet", "another.key"])?;
        self.devices.coordinate(&[
            "enrol",
            "stranger",
            "--role",
            "shelter",
            "--camp",
            "North",
            "--fleet",
            "another.key",
        ])?;
        for (name, _, camp) in fleet.chain([("stranger", "shelter", Some(Camp::North))]) {
            self.network.add(name, camp)?;
            self.devices.serve(name)?;
            camp.map_or(Ok(()), |camp| self.network.place(name, Some(camp)))?;
        }
        until("each camp's devices have found its laptop", || {
            let [north, south] = ["north-desk", "south-desk"].map(|desk| self.devices.status(desk));
            Ok(north?.neighbours.len() > crowd.len() && south?.neighbours.len() >= 3)
        })
    }

    fn take_on_a_volunteer(&mut self) -> Result<(), LabError> {
        println!("\nA volunteer joins in the north. The south has never heard of her.");
        self.network.add("volunteer", Some(Camp::North))?;
        self.network.place("volunteer", Some(Camp::North))?;
        let Invitation { code, .. } = self.devices.run("north-desk", &["invite"])?;
        self.devices.run::<Value>("volunteer", &["join", &code, "--name", "volunteer"])?;
        self.devices.serve("volunteer")
    }

    fn visit(&self, camp: Camp, done: impl Fn(&Self) -> Result<bool, LabError>) -> Result<(), LabError> {
        self.arrive(camp).and_then(|()| self.leave(camp, done))
    }

    fn arrive(&self, camp: Camp) -> Result<(), LabError> {
        println!("\nThe truck comes in range of {}.", desk(camp));
        self.network.place("truck", Some(camp))?;
        until("it is syncing", || Ok(is_linked(&self.devices.status("truck")?, desk(camp))))
    }

    /// The truck stays until `done`, and until its own status says that it may go.
    fn leave(&self, camp: Camp, done: impl Fn(&Self) -> Result<bool, LabError>) -> Result<(), LabError> {
        let desk = desk(camp);
        until("the exchange is finished", || {
            let [truck, desk] = [self.devices.status("truck")?, self.devices.status(desk)?];
            let settled =
                [&truck, &desk].iter().flat_map(|status| &status.neighbours).all(|link| link.backlog_bytes == 0);
            Ok(settled && truck.entries == desk.entries && done(self)?)
        })?;
        self.network.place("truck", None)?;
        until("it has left without a word, and both ends have noticed", || {
            Ok(self.devices.status("truck")?.neighbours.is_empty() && !is_linked(&self.devices.status(desk)?, "truck"))
        })
    }

    fn finds(&self, device: &str, name: &str) -> Result<bool, LabError> {
        let found: Found = self.devices.quietly(device, &["search", name])?;
        Ok(!found.hits.is_empty())
    }

    fn judge_outsiders(&self, record: &str) -> Result<(), LabError> {
        println!();
        for outsider in ["stolen", "stranger"] {
            let reading: Reading = self.devices.quietly(outsider, &["fetch", record])?;
            let nothing = matches!(reading, Reading::UnavailableHere { own_edits: None, .. })
                && !self.finds(outsider, "Ana Ruiz")?;
            expect(nothing, &format!("{outsider} has got nothing of the sighting"))?;
        }
        for desk in ["north-desk", "south-desk"] {
            let tainted = self.finds(desk, "Falk Lindqvist")? || self.finds(desk, "Oyelaran Bello")?;
            expect(!tainted, &format!("{desk} has taken nothing from either"))?;
        }
        expect(self.devices.log("stranger").contains("another fleet"), "the stranger's log says what is wrong")
    }

    fn measure_idle_air(&self) -> Result<(), LabError> {
        println!("\nThe north camp is left idle for {} s.", IDLE_FOR.as_secs());
        let before = self.network.bytes_sent(Camp::North)?;
        std::thread::sleep(IDLE_FOR);
        let bits_per_s = (self.network.bytes_sent(Camp::North)? - before) as f64 * 8.0 / IDLE_FOR.as_secs_f64();
        let share = 100.0 * bits_per_s / RADIO_BITS_PER_S;
        expect(share < 1.0, &format!("all its frames together take {bits_per_s:.0} bit/s, {share:.2}% of 2 Mbit/s"))
    }
}
