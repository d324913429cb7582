//! Making the district map from a sheet, at enrolment or for a fleet that is running.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use floodline_api::DeviceId;
use floodline_fleet::{CampId, Claims, DistrictId, DistrictMap, Fleet, MappedCamp, Position, Role, is_good_name};
use floodline_node::stamped::FileError;
use floodline_node::{Folder, wall_clock};
use floodline_sheets::{Answers, Column, Need, Row, comparable};
use serde_json::json;

use crate::enrol::{PLACEHOLDERS, tell_what_is_unused};
use crate::fleet::KeyFile;
use crate::output::{Output, count, table};

/// In place of a district, for a vehicle that serves several.
const BORDER: &str = "border";

// The enrolment sheet has these four columns too.
pub const DISTRICT: Column =
    Column { hashtags: &["#adm2+name"], qualifiers: &["home", "name"], ..Column::new("district", Need::Important) };
pub const PUBLISHER: Column = Column::new("publisher", Need::Important);
pub const LATITUDE: Column =
    Column { hashtags: &["#geo+lat"], headings: &["lat"], ..Column::new("latitude", Need::Important) };
pub const LONGITUDE: Column =
    Column { hashtags: &["#geo+lon"], headings: &["lon", "lng", "long"], ..Column::new("longitude", Need::Important) };
const CAMP: Column = Column { hashtags: &["#loc+camp"], qualifiers: &["name"], ..Column::new("camp", Need::Important) };
const COLUMNS: &[Column] = &[CAMP, Column::new("vehicle", Need::Important), DISTRICT, PUBLISHER, LATITUDE, LONGITUDE];

/// What one row says of a camp, or of a vehicle. Whatever it leaves empty stays as it is.
#[derive(Default, PartialEq)]
pub struct Placement {
    pub district: Option<String>,
    publishes: bool,
    position: Option<Position>,
}

impl Placement {
    pub fn in_district(district: Option<String>) -> Self {
        Self { district, ..Self::default() }
    }

    pub fn from_row(row: Row) -> Result<Self> {
        let publishes = match &*comparable(row.text("publisher")) {
            "yes" | "y" | "true" | "x" | "1" => true,
            "" | "no" | "n" | "false" | "0" => false,
            other => bail!("write yes or no under publisher, and not {other:?}"),
        };
        let degrees = |text: &str| text.replace(',', ".").parse::<f64>().ok();
        let position = match [row.text("latitude"), row.text("longitude")] {
            ["", ""] => None,
            [north, east] => Some(
                (degrees(north).zip(degrees(east)).and_then(|(north, east)| Position::from_degrees(north, east)))
                    .context("write both the latitude and the longitude in degrees, as in 9.931 and -76.267")?,
            ),
        };
        let district = Some(row.written("district")).filter(|name| !name.is_empty()).map(String::from);
        Ok(Self { district, publishes, position })
    }
}

/// The next map: the fleet's last one, with some rows applied.
pub struct Draft<'a> {
    fleet: &'a Fleet,
    map: DistrictMap,
    districts: BTreeMap<CampId, DistrictId>,
    positions: BTreeMap<CampId, Position>,
    publishers: Vec<DeviceId>,
}

impl<'a> Draft<'a> {
    pub fn new(fleet: &'a Fleet) -> Self {
        let map = fleet.map.as_ref().map(|last| last.map.clone()).unwrap_or_default();
        Self { fleet, map, districts: BTreeMap::new(), positions: BTreeMap::new(), publishers: Vec::new() }
    }

    /// Refuses any row that would move a camp which has a district, since a slip in one device's row must not do that.
    pub fn keeping_camps_in_place(mut self) -> Self {
        let camps = self.map.camps.iter().filter(|_| self.map.is_divided());
        self.districts = camps.map(|(&id, camp)| (id, camp.district)).collect();
        self
    }

    /// `device` is missing if the row is about the camp alone.
    pub fn place(&mut self, camp: Option<CampId>, device: Option<&Claims>, placement: &Placement) -> Result<()> {
        match (placement.district.as_deref(), device.filter(|it| it.role.is_vehicle()), camp) {
            (None, ..) => {}
            (Some(name), Some(vehicle), _) => {
                let district = if comparable(name) == BORDER { None } else { Some(self.district(name)?) };
                self.map.vehicles.insert(vehicle.device, district);
            }
            (Some(name), None, Some(camp)) => {
                let district = self.district(name)?;
                let known = *self.districts.entry(camp).or_insert(district);
                ensure!(known == district, "its camp is in {:?} elsewhere, and in {name:?} here", self.name_of(known));
            }
            (Some(_), None, None) => bail!("a phone takes the district of its camp, so give it a camp or no district"),
        }
        if let Some(position) = placement.position {
            let known = *self.positions.entry(camp.context("only a camp has a position")?).or_insert(position);
            ensure!(known == position, "its camp has another position elsewhere");
        }
        if placement.publishes {
            let mut members = self.fleet.members.values().map(|it| &it.claims);
            let is_meant = |it: &&Claims| it.camp == camp && device.is_none_or(|device| device == *it);
            let shelter = members.find(|it| it.role == Role::Shelter && is_meant(it));
            self.publishers.push(shelter.context("only a shelter can be a publisher")?.device);
        }
        Ok(())
    }

    fn name_of(&self, district: DistrictId) -> &str {
        self.map.district(district).map_or("", |it| &it.name)
    }

    fn district(&mut self, name: &str) -> Result<DistrictId> {
        let is_reserved = comparable(name) == BORDER
            || floodline_sheets::is_a_placeholder(name)
            || PLACEHOLDERS.contains(&&*name.to_lowercase());
        ensure!(is_good_name(name) && !is_reserved, "{name:?} cannot be the name of a district");
        if let Some((known, _)) = self.map.numbered().find(|(_, it)| comparable(&it.name) == comparable(name)) {
            return Ok(known);
        }
        // A map that had only positions has one district, named after the fleet, whose camps now need real ones.
        if let [only] = &mut self.map.districts[..]
            && only.name == self.fleet.name
            && self.districts.is_empty()
        {
            only.name = name.into();
            self.map.camps.clear();
        }
        Ok(self.map.find_or_add(name)?)
    }

    /// Nothing if the fleet's last map is still right, or it has none and needs none.
    pub fn finish(self) -> Result<Option<DistrictMap>> {
        let Self { fleet, mut map, districts, positions, mut publishers } = self;
        if map.districts.is_empty() {
            if positions.is_empty() {
                return Ok(None);
            }
            map.find_or_add(&fleet.name)?;
        }
        // Naming one camp's district does not put the others in it.
        let the_only_district = (!map.is_divided() && districts.is_empty()).then_some(DistrictId(0));
        let mut homeless = Vec::new();
        // A headquarters belongs to every district.
        let camp_of = |(device, _)| fleet.members.get(&device)?.claims.camp;
        let everywhere = Vec::from_iter(fleet.headquarters().iter().filter_map(camp_of));
        for id in fleet.camp_numbers().into_iter().filter(|camp| !everywhere.contains(camp)) {
            let name = fleet.camp_name(id).cloned().unwrap_or_default();
            let position = positions.get(&id).copied().or_else(|| fleet.map.as_ref()?.camps.get(&id)?.position);
            match districts.get(&id).copied().or(map.of_camp(id)).or(the_only_district) {
                Some(district) => _ = map.camps.insert(id, MappedCamp { name, district, position }),
                None => homeless.push(name),
            }
        }
        ensure!(homeless.is_empty(), "every camp needs a district, and these have none: {}", homeless.join(", "));
        let was_there =
            |(vehicle, district)| fleet.map.as_ref().is_some_and(|it| it.vehicles.get(vehicle) == Some(district));
        for id in map.vehicles.iter().filter(|&it| !was_there(it)).filter_map(|(_, district)| *district) {
            let name = map.district(id).map_or("", |it| &it.name);
            ensure!(
                has_camps(&map, id),
                "a vehicle's district, {name:?}, has no camps. If it serves several, say {BORDER}"
            );
        }
        // A publisher whose camp has moved does not displace those of its new district.
        let is_in = |id, device| fleet.members.get(device).is_some_and(|it| map.first_district(&it.claims) == Some(id));
        for (id, district) in map.numbered() {
            publishers.extend(district.publishers.iter().filter(|device| is_in(id, *device)));
        }
        let preferred = publishers.iter().filter_map(|device| fleet.members.get(device));
        map.appoint_publishers(preferred.chain(fleet.members.values()).map(|it| &it.claims));
        if fleet.map.as_ref().is_some_and(|last| last.map == map) {
            return Ok(None);
        }
        // Two copies of the key must not give two maps one version.
        map.version = wall_clock().0.try_into().unwrap_or_default();
        Ok(Some(map))
    }
}

fn has_camps(map: &DistrictMap, district: DistrictId) -> bool {
    map.camps.values().any(|camp| camp.district == district)
}

/// Each district with its camps and its publishers, so that a misspelt name stands out.
pub fn summary(fleet: &Fleet, map: &DistrictMap) -> String {
    table(map.numbered().filter(|(id, _)| has_camps(map, *id)).map(|(id, district)| {
        let camps = count(map.camps.values().filter(|camp| camp.district == id).count() as u64, "camp");
        let names = district.publishers.iter().filter_map(|device| Some(&*fleet.members.get(device)?.claims.name));
        let publishers = match names.collect::<Vec<_>>().join(", then ") {
            names if names.is_empty() => "no shelter, so its texts will be kept in other districts".into(),
            names => format!("overview published by {names}"),
        };
        [district.name.clone(), camps, publishers]
    }))
}

#[derive(Args)]
pub struct Divide {
    /// A CSV or .xlsx file with the columns camp and district, and perhaps vehicle, publisher, latitude and longitude
    file: PathBuf,
    /// The data folder to put the new map in, or a folder from which you will copy it to one
    #[arg(long, value_name = "FOLDER", default_value = ".")]
    to: PathBuf,
    #[command(flatten)]
    key: KeyFile,
}

impl Divide {
    pub fn run(self, output: Output) -> Result<()> {
        let (mut authority, _lock) = self.key.load()?;
        ensure!(self.to.is_dir(), "there is no folder {}", self.to.display());
        if let Some(map) = self.read(&authority.fleet).map_err(|error| anyhow!("no map was made; {error}"))? {
            authority.issue_map(map);
            self.key.save(&authority)?;
        }
        let map = authority.fleet.map.as_ref().context("no map was made, since the file names no district")?;
        let path = Folder::save_map(&self.to, map)?;
        output.show(&json!({"map": path, "districts": map.districts.len()}), || {
            let advice = "in any device's data folder, restart that device. The map then spreads to the others.";
            format!("{}With {} {advice}", summary(&authority.fleet, map), path.display())
        })
    }

    fn read(&self, fleet: &Fleet) -> Result<Option<DistrictMap>> {
        let bytes = fs::read(&self.file).map_err(FileError::at(&self.file))?;
        let sheet = floodline_sheets::read(&bytes, COLUMNS, &Answers::default(), &jiff::ZonedDateTime::now())?;
        let mut mistakes: String = sheet.questions().iter().map(|question| format!("\n  {question}")).collect();
        ensure!(mistakes.is_empty(), "the file must be one sheet with the headings camp and district:{mistakes}");
        let named = |id| Some((comparable(fleet.camp_name(id)?), id));
        let camps: BTreeMap<_, _> = fleet.camp_numbers().into_iter().filter_map(named).collect();
        let mut draft = Draft::new(fleet);
        let mut apply = |row: Row| {
            if let Some(flaw) = row.flaw() {
                bail!("{flaw}");
            }
            let (camp, vehicle) = match [row.text("camp"), row.text("vehicle")] {
                [name, ""] => {
                    (Some(*camps.get(&comparable(name)).with_context(|| format!("there is no camp {name:?}"))?), None)
                }
                ["", name] => {
                    let vehicle = fleet.member_named(name).filter(|it| it.role.is_vehicle());
                    (None, Some(vehicle.with_context(|| format!("there is no vehicle {name:?}"))?))
                }
                _ => bail!("name a camp or a vehicle, and not both"),
            };
            draft.place(camp, vehicle, &Placement::from_row(row)?)
        };
        for row in sheet.rows() {
            if let Err(mistake) = apply(row) {
                mistakes += &format!("\n  line {}: {mistake}", row.line());
            }
        }
        ensure!(mistakes.is_empty(), "correct {} and try again:{mistakes}", self.file.display());
        tell_what_is_unused(&sheet);
        draft.finish()
    }
}
