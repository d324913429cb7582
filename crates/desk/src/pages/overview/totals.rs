//! Totals by camp and by district: the missing, the found, guests and stock. The withheld count too, but an item that names one of them is screened.

use std::collections::BTreeMap;

use axum::Extension;
use floodline_api::{Overview, Place};
use maud::{Markup, html};

use super::table::{Cell, Row, Table};
use crate::problem::Outcome;
use crate::screened::Gate;
use crate::tally::{self, Fates, Stock, Sums, Wait};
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
    fates: Fates,
    guests: i64,
}

#[derive(Default)]
struct Areas {
    /// The areas that each camp is in, by its `camp_key`.
    of_camps: BTreeMap<String, Vec<Area>>,
    /// The age of the oldest news among each area's camps. It is `None` if one has not been heard from.
    news_age_s: BTreeMap<Area, Option<u64>>,
}

impl Areas {
    fn new(overview: &Overview) -> Self {
        let mut all = Self::default();
        for camp in &overview.camps {
            let own = Area::Camp { district: camp.district.clone().unwrap_or_default(), camp: camp.name.clone() };
            let areas =
                Vec::from_iter([Area::Everywhere, own].into_iter().chain(camp.district.clone().map(Area::District)));
            for area in &areas {
                let oldest = all.news_age_s.entry(area.clone()).or_insert(Some(0));
                *oldest = oldest.zip(camp.news_age_s).map(|(one, other)| one.max(other));
            }
            all.of_camps.insert(camp_key(&camp.name), areas);
        }
        all
    }

    fn around(&self, camp: &str) -> &[Area] {
        self.of_camps.get(camp).map_or(&[Area::Everywhere, Area::Elsewhere], Vec::as_slice)
    }

    fn people(&self, sums: &Sums) -> Vec<Row> {
        let mut people = BTreeMap::from_iter(self.news_age_s.keys().map(|area| (area, People::default())));
        for (camp, fates) in &sums.fates {
            for area in self.around(camp) {
                people.entry(area).or_default().fates.iter_mut().zip(fates).for_each(|(sum, count)| *sum += count);
            }
        }
        for (camp, guests) in &sums.guests {
            self.around(camp).iter().for_each(|area| people.entry(area).or_default().guests += guests);
        }
        let row = |(area, People { fates: [missing, found, dead, disputed], guests })| {
            let mut row = self.row(area, [missing, found, dead, guests].map(Cell::count));
            // It comes last, for programs that read the file's columns by position.
            row.cells.push(Cell::count(disputed));
            row
        };
        people.into_iter().map(row).collect()
    }

    async fn stock(&self, sums: &Sums, mut gate: Gate<'_>, now: i64) -> Outcome<Vec<Row>> {
        let mut areas = BTreeMap::<_, BTreeMap<_, Stock>>::new();
        for (camp, stock) in &sums.stock {
            for area in self.around(camp) {
                let sum = areas.entry(area).or_default().entry(&stock.key);
                sum.and_modify(|sum| sum.add(stock)).or_insert_with(|| stock.clone());
            }
        }
        let row = |area, Stock { names, quantity, changed_at, .. }| {
            let age = Cell::Age(Some(now.saturating_sub(changed_at).max(0) as u64));
            self.row(area, [Cell::text(&names[0]), Cell::count(quantity), Cell::text(&names[1]), age])
        };
        let (mut rows, mut is_shown) = (Vec::new(), BTreeMap::new());
        for (area, items) in areas {
            for stock in items.into_values() {
                if !is_shown.contains_key(&stock.names) {
                    is_shown.insert(stock.names.clone(), gate.pass(stock.names.to_vec()).await?.is_some());
                }
                rows.extend(is_shown[&stock.names].then(|| row(area, stock)));
            }
        }
        Ok(rows)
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

    async fn tables(&self, sums: &Sums, gate: Gate<'_>, now: i64) -> Outcome<Vec<Table>> {
        Ok(vec![
            Table {
                file: PEOPLE_FILE,
                title: say!("overview.people"),
                note: say!("overview.people_note"),
                columns: &["district", "camp", "missing", "found", "dead", "guests", "news_age_h", "disputed"],
                rows: self.people(sums),
            },
            Table {
                file: STOCK_FILE,
                title: say!("overview.stock"),
                note: say!("overview.stock_note"),
                columns: &["district", "camp", "item", "quantity", "unit", "count_age_h", "news_age_h"],
                rows: self.stock(sums, gate, now).await?,
            },
        ])
    }
}

fn camp_key(camp: &str) -> String {
    Place { name: String::new(), camp: camp.into() }.key().0
}

/// For a file, which cannot say that it lacks anything.
pub async fn tables(visit: &Visit, overview: &Overview) -> Outcome<Vec<Table>> {
    super::require_shelter(visit)?;
    visit.device.gaps().await?;
    let sums = tally::sums(&visit.desk.tally, &visit.desk.device, Wait::UntilCounted).await?;
    Areas::new(overview).tables(&sums, Gate::for_the_public(&visit.device).await?, visit.device.now()).await
}

pub async fn page(Extension(visit): Visitor) -> Outcome<Markup> {
    super::require_shelter(&visit)?;
    let (overview, gaps) = (visit.device.overview().await?, visit.device.gaps().await?);
    let sums = tally::sums(&visit.desk.tally, &visit.desk.device, Wait::Briefly).await?;
    let tables = Areas::new(&overview).tables(&sums, visit.gate().await?, visit.device.now()).await?;
    let body = html! {
        @if let Some(at) = sums.stored_at {
            p.notice.warning { (say!("overview.as_last_counted", ago = crate::words::since(at, visit.device.now()))) }
        } @else if sums.is_counting { p.notice.warning { (say!("overview.counting")) } }
        @if sums.is_incomplete || gaps.is_narrow || gaps.has_held_back { p.notice.warning { (say!("overview.incomplete")) } }
        @for table in tables { (table.show()) }
    };
    Ok(visit.show(super::framed(&visit, body)).await)
}
