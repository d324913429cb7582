//! What a device keeps about the fleet, and about a busy record, as the weeks go by.

use std::path::Path;
use std::sync::Arc;

use floodline_api::{DeviceId, Kind, Reply, Request, Status};
use floodline_disk::Table;
use floodline_fleet::Role;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde_json::json;

use crate::observer::{Happening, Observer};
use crate::report::chart::{self, Axis, Line, Stroke};
use crate::scenario::{Event, Events, Fault, FaultKind, Op, Recipe, write_csv};
use crate::{LabError, Scenario, Settings, Simulator, Time, Valley};

pub(crate) const METADATA: &str = "vectors, scores and receipts";
/// A count, a status, and a note that is long enough to be a body.
const BUSY: [&str; 3] = ["busy-count", "busy-status", "busy-note"];

/// Every handheld restarts daily and writes about twice a day, and all of them edit three busy records.
pub struct Ageing {
    pub camps: usize,
    pub handhelds_a_camp: usize,
    pub days: i64,
    /// To each busy record, over all the days.
    pub edits: usize,
    /// If not the usual. With less, a handheld lets go of its log sooner.
    pub handheld_bytes: Option<u64>,
}

/// Each figure is bytes of rows, on the device of that sort that has the most.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Day {
    pub handhelds: usize,
    pub day: i64,
    /// Vectors, scores and receipts. A hub that is a handheld counts as a keeper.
    pub member_metadata: u64,
    pub keeper_metadata: u64,
    pub shelter_metadata: u64,
    /// All of a handheld's rows.
    pub handheld_rows: u64,
    /// The largest of the busy records, as merged at one shelter.
    pub busy_record: u64,
    /// That shelter's log of summaries, and its bodies, of all records.
    pub shelter_summaries: u64,
    pub shelter_bodies: u64,
}

#[derive(Default)]
struct Statuses(Mutex<Vec<Status>>);

impl Observer for Statuses {
    fn observe(&self, at: Time, _: DeviceId, happening: Happening<'_>) {
        if let Happening::Response { response, .. } = happening
            && let Ok(Reply::Status(status)) = &response.result
            && at.0 % Time::DAY.0 == 0
        {
            self.0.lock().push((**status).clone());
        }
    }
}

impl Ageing {
    /// `each_day` is told of each day as it ends.
    pub fn play(&self, settings: &Settings, mut each_day: impl FnMut(Day)) -> Result<(), LabError> {
        let (scenario, statuses) = (self.scenario(settings.seed), Arc::new(Statuses::default()));
        let settings = Settings { observer: Some(statuses.clone()), ..settings.clone() };
        let mut valley = Valley::new(&scenario, &Simulator, settings)?;
        let shelter = valley.device(&scenario.devices[0].device)?;
        for day in 1..=self.days {
            let t = Time(Time::DAY.0 * day);
            for spec in &scenario.devices {
                valley.add_event(Event { t, device: spec.device.clone(), op: Op::Ask(Box::new(Request::Status)) })?;
            }
            valley.run_until(t + Time(1))?;
            let mut row = Day { handhelds: self.camps * self.handhelds_a_camp, day, ..Day::default() };
            for status in std::mem::take(&mut *statuses.0.lock()) {
                row.include(&status, shelter);
            }
            let keys: Vec<_> = BUSY.iter().filter_map(|label| valley.record(label)).map(|id| id.to_key()).collect();
            valley.inspect(shelter, &mut |disk| {
                let sizes = keys.iter().filter_map(|key| disk.get(Table::Records, key)).map(|row| row.len() as u64);
                row.busy_record = sizes.max().unwrap_or(0);
            })?;
            each_day(row);
        }
        Ok(())
    }

    fn scenario(&self, seed: u64) -> Scenario {
        let (&Self { camps, handhelds_a_camp, days, edits, handheld_bytes }, mut rng) =
            (self, ChaCha8Rng::seed_from_u64(seed));
        let (end, writes) = (Time(Time::DAY.0 * days), 2 * camps * handhelds_a_camp * days as usize);
        let fleet =
            Recipe { seed, camps, handhelds_a_camp, trucks: camps, drones: camps.div_ceil(2), ..Recipe::default() };
        let mut scenario = Recipe { writes, probes: 0, writes_end: end, end, ..fleet }.scenario("ageing");
        let mut phones = Vec::new();
        for spec in scenario.devices.iter_mut().filter(|spec| spec.role == Role::Handheld) {
            spec.capacity_bytes = handheld_bytes.unwrap_or(spec.capacity_bytes);
            phones.push(spec.device.clone());
        }
        for (device, day) in phones.iter().flat_map(|phone| (0..days).map(move |day| (phone.clone(), day))) {
            let t = Time(Time::DAY.0 * day) + Time::seconds(rng.gen_range(600..85_000));
            scenario.faults.push(Fault { t, device, kind: FaultKind::Crash, span: Time::minutes(1) });
        }
        let Events::Listed(events) = &mut scenario.events else { unreachable!("a recipe lists its events") };
        for (record, kind) in BUSY.into_iter().zip([Kind::Supply, Kind::Person, Kind::Person]) {
            let fields = [("name", json!(record)), ("quantity", json!(0))].into_iter().collect();
            let op = Op::Create { record: record.into(), kind, about: None, fields };
            events.push(Event { t: Time::seconds(-1), device: phones[0].clone(), op });
            for number in 0..edits {
                let (set, add) = match record {
                    "busy-count" => (None, Some(("quantity".into(), 1))),
                    "busy-status" => (Some(("status", json!(["alive", "injured", "missing"][number % 3]))), None),
                    _ => (
                        Some((
                            "latest",
                            json!(format!("Asked after again at the desk: that makes {number} times now.")),
                        )),
                        None,
                    ),
                };
                let op = Op::Edit {
                    record: record.into(),
                    set: set.into_iter().collect(),
                    unset: vec![],
                    add: Vec::from_iter(add),
                };
                let device = phones.choose(&mut rng).expect("there are handhelds").clone();
                events.push(Event { t: Time(rng.gen_range(0..end.0)), device, op });
            }
        }
        events.sort_by_key(|event| event.t);
        scenario
    }
}

impl Day {
    pub const HEADER: &str = "handhelds,day,member_metadata,keeper_metadata,shelter_metadata,handheld_rows,\
        busy_record,shelter_summaries,shelter_bodies";

    fn include(&mut self, status: &Status, watched_shelter: DeviceId) {
        let bytes = |purpose: &str| status.disk.get(purpose).copied().unwrap_or(0);
        let metadata = match (&*status.role, &*status.duty) {
            ("handheld", "hub" | "keeper") => &mut self.keeper_metadata,
            ("handheld", _) => &mut self.member_metadata,
            ("shelter", _) => &mut self.shelter_metadata,
            _ => return,
        };
        *metadata = bytes(METADATA).max(*metadata);
        if status.role == "handheld" {
            self.handheld_rows = self.handheld_rows.max(status.disk.values().sum());
        } else if status.device == watched_shelter.0 {
            (self.shelter_summaries, self.shelter_bodies) = (bytes("summaries"), bytes("bodies"));
        }
    }
}

/// The table, and a plot each of the metadata and of the busy record.
pub fn write(days: &[Day], folder: &Path) -> Result<(), LabError> {
    write_csv(&folder.join("ageing.csv"), Day::HEADER, days)?;
    let metadata = |day: &Day| day.member_metadata.max(day.keeper_metadata) as f64 / 1e3;
    let plots = [
        ("metadata.svg", plot("A handheld's vectors, scores and receipts", "kilobytes", days, metadata)),
        ("busy-record.svg", plot("The largest busy record, at a shelter", "bytes", days, |day| day.busy_record as f64)),
    ];
    plots
        .into_iter()
        .try_for_each(|(name, svg)| std::fs::write(folder.join(name), svg).map_err(LabError::in_file(folder)))
}

fn plot(title: &str, unit: &'static str, days: &[Day], figure: impl Fn(&Day) -> f64) -> String {
    let fleets = days.chunk_by(|one, next| one.handhelds == next.handhelds).enumerate().map(|(number, days)| Line {
        name: format!("{} handhelds", days[0].handhelds),
        colour: chart::colour(number),
        stroke: Stroke::Solid,
        points: days.iter().map(|day| (day.day as f64, figure(day))).collect(),
    });
    let across = Axis::linear("days", 0.0, days.iter().map(|day| day.day).max().unwrap_or(1) as f64);
    let up = Axis::linear(unit, 0.0, days.iter().map(&figure).fold(1.0, f64::max));
    chart::lines(title, (640.0, 260.0), &across, &up, &fleets.collect::<Vec<_>>()).into_string()
}
