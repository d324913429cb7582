//! Totals by camp and by district: the missing, the found, guests and stock. They name nobody, so the withheld count too.

use std::collections::BTreeMap;

use axum::Extension;
use floodline_api::{ITEM, Kind, Overview, Place, RecordView};
use maud::{Markup, html};

use super::table::{Cell, Row, Table};
use crate::device::{Device, Gaps};
use crate::entry::{Entry, EntryId, Source};
use crate::exchange::Twins;
use crate::fields::field;
use crate::pages::supplies::{in_stock, item_key};
use crate::people::Graph;
use crate::problem::Outcome;
use crate::visit::{Visit, Visitor};

pub const PEOPLE_FILE: &str = "people-totals.csv";
pub const STOCK_FILE: &str = "stock-totals.csv";

/// What a row sums over. The larger areas come first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Area {
    Everywhere,
    District(String),
    Camp {
        district: String,
        camp: String,
    },
    /// Records that name no camp of this fleet.
    Elsewhere,
}

#[derive(Clone, Copy, Default)]
struct People {
    missing: i64,
    found: i64,
    dead: i64,
    guests: i64,
}

struct Stock {
    item: String,
    unit: String,
    quantity: i64,
    /// The age of the count that was changed longest ago.
    age_s: u64,
}

#[derive(Default)]
struct Totals {
    /// The areas that each camp is in, by its `camp_key`.
    areas: BTreeMap<String, Vec<Area>>,
    /// The age of the oldest news among each area's camps. It is `None` if one has not been heard from.
    news_age_s: BTreeMap<Area, Option<u64>>,
    people: BTreeMap<Area, People>,
    stock: BTreeMap<(Area, String, String), Stock>,
    is_incomplete: bool,
}

impl Totals {
    fn new(overview: &Overview) -> Self {
        let mut totals = Self::default();
        for camp in &overview.camps {
            let own = Area::Camp { district: camp.district.clone().unwrap_or_default(), camp: camp.name.clone() };
            let areas =
                Vec::from_iter([Area::Everywhere, own].into_iter().chain(camp.district.clone().map(Area::District)));
            for area in &areas {
                totals.people.entry(area.clone()).or_default();
                let oldest = totals.news_age_s.entry(area.clone()).or_insert(Some(0));
                *oldest = oldest.zip(camp.news_age_s).map(|(one, other)| one.max(other));
            }
            totals.areas.insert(camp_key(&camp.name), areas);
        }
        totals
    }

    fn areas_of(&self, place: &Place) -> Vec<Area> {
        self.areas.get(&camp_key(&place.camp)).cloned().unwrap_or_else(|| vec![Area::Everywhere, Area::Elsewhere])
    }

    fn add_people(&mut self, place: &Place, add: impl Fn(&mut People)) {
        for area in self.areas_of(place) {
            add(self.people.entry(area).or_default());
        }
    }

    fn note(&mut self, gaps: Gaps) {
        self.is_incomplete |= gaps.is_narrow || gaps.has_held_back;
    }

    /// Counts each person once, by their latest news, however many reports have been confirmed to be theirs.
    async fn count_reports(&mut self, device: &Device) -> Outcome<()> {
        let (now, mut reports) = (device.now(), device.every(Kind::Person));
        while let Some(page) = reports.next_page(|_| false).await? {
            let entries = page.values().filter_map(|view| Entry::new(view.id.into(), view, now));
            let graph = Graph::around(device, entries.collect(), now).await?;
            self.is_incomplete |= graph.cut_short;
            for id in page.into_keys().map(EntryId::from) {
                let Some(person) = graph.person(&id) else { continue };
                if person.entries.iter().any(|other| other.source == Source::Report && other.id < id) {
                    continue;
                }
                let place = &person.latest()[0].place;
                match person.status() {
                    _ if person.is_missing() => self.add_people(place, |it| it.missing += 1),
                    "unknown" => {}
                    "dead" => self.add_people(place, |it| it.dead += 1),
                    _ => self.add_people(place, |it| it.found += 1),
                }
            }
        }
        self.note(reports.gaps);
        Ok(())
    }

    async fn read_all(&mut self, device: &Device, kind: Kind) -> Outcome<Vec<RecordView>> {
        let (mut every, mut all) = (device.every(kind), Vec::new());
        while let Some(page) = every.next_page(|field| field == ITEM).await? {
            all.extend(page.into_values());
        }
        self.note(every.gaps);
        Ok(all)
    }

    /// A row that two shelters have both imported counts once.
    fn count_guests(&mut self, rosters: &[RecordView], now: i64) {
        let mut twins = BTreeMap::<_, i64>::new();
        for twin in Twins::among(rosters.iter(), now).1.into_iter().filter(|it| *it != it.record.into()) {
            *twins.entry(twin.record).or_default() += 1;
        }
        for roster in rosters {
            let guests = roster.guests() as i64 - twins.get(&roster.id).unwrap_or(&0);
            self.add_people(&Place::of(roster), |it| it.guests += guests.max(0));
        }
    }

    fn count_stock(&mut self, mut supplies: Vec<RecordView>, now: i64) {
        let (twins, redundant) = Twins::among(supplies.iter(), now);
        for supply in supplies.iter_mut().filter(|supply| !redundant.contains(&supply.id.into())) {
            twins.add_amounts(supply, now);
            let [item, unit] = [ITEM, "unit"].map(|name| field(supply, name));
            let Some(quantity) = in_stock(supply).filter(|_| !item.is_empty()) else {
                self.is_incomplete |= !supply.pending.is_empty();
                continue;
            };
            for area in self.areas_of(&Place::of(supply)) {
                let empty = || Stock { item: item.clone(), unit: unit.clone(), quantity: 0, age_s: 0 };
                let stock = self.stock.entry((area, item_key(&item), item_key(&unit))).or_insert_with(empty);
                stock.quantity = stock.quantity.saturating_add(quantity);
                stock.age_s = stock.age_s.max(supply.age.seconds);
            }
        }
    }

    fn row<const N: usize>(&self, area: &Area, figures: [Cell; N]) -> Row {
        let (district, camp) = match area.clone() {
            Area::Everywhere => (String::new(), say!("overview.all_camps")),
            Area::District(district) => (district, say!("overview.all_camps")),
            Area::Camp { district, camp } => (district, camp),
            Area::Elsewhere => (String::new(), say!("overview.elsewhere")),
        };
        let age = Cell::Age(self.news_age_s.get(area).copied().flatten());
        Row {
            cells: [district, camp].map(Cell::Text).into_iter().chain(figures).chain([age]).collect(),
            position: None,
        }
    }

    fn tables(&self) -> Vec<Table> {
        let people = self
            .people
            .iter()
            .map(|(area, it)| self.row(area, [it.missing, it.found, it.dead, it.guests].map(Cell::count)));
        let stock = self.stock.iter().map(|((area, ..), it)| {
            self.row(
                area,
                [Cell::text(&it.item), Cell::count(it.quantity), Cell::text(&it.unit), Cell::Age(Some(it.age_s))],
            )
        });
        vec![
            Table {
                file: PEOPLE_FILE,
                title: say!("overview.people"),
                note: say!("overview.people_note"),
                columns: &["district", "camp", "missing", "found", "dead", "guests", "news_age_h"],
                rows: people.collect(),
            },
            Table {
                file: STOCK_FILE,
                title: say!("overview.stock"),
                note: say!("overview.stock_note"),
                columns: &["district", "camp", "item", "quantity", "unit", "count_age_h", "news_age_h"],
                rows: stock.collect(),
            },
        ]
    }
}

fn camp_key(camp: &str) -> String {
    Place { name: String::new(), camp: camp.into() }.key().0
}

/// Also returns whether some records that have reached this device could not be counted.
pub async fn tables(visit: &Visit, overview: &Overview) -> Outcome<(Vec<Table>, bool)> {
    super::require_shelter(visit)?;
    let (device, mut totals) = (&visit.device, Totals::new(overview));
    totals.count_reports(device).await?;
    let rosters = totals.read_all(device, Kind::Roster).await?;
    totals.count_guests(&rosters, device.now());
    let supplies = totals.read_all(device, Kind::Supply).await?;
    totals.count_stock(supplies, device.now());
    Ok((totals.tables(), totals.is_incomplete))
}

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    let (tables, is_incomplete) = tables(&visit, &visit.device.overview().await?).await?;
    let body = html! {
        @if is_incomplete { p.notice.warning { (say!("overview.incomplete")) } }
        @for table in tables { (table.show()) }
    };
    Ok(visit.show(super::framed(&visit, body)).await)
}
