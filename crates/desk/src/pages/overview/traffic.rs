//! The tables of camps, vehicles, routes, silent devices and districts.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodline_api::{CampOverview, DistrictOverview, DistrictReport, HubReport, Overview};

use super::table::{Cell, Row, Table};
use crate::words::term;

/// No vehicle or hub is called silent sooner than this.
const LEAST_SILENCE_S: u64 = 24 * 3600;
/// Nor later than this, however many others are silent too. News takes up to three days to cross a district.
const MOST_SILENCE_S: u64 = 4 * 24 * 3600;

pub fn tables(overview: &Overview) -> Vec<Table> {
    let mut tables =
        vec![camps(overview), silent(overview), vehicles(overview), routes(overview), super::alarms::table(overview)];
    tables.extend((!overview.districts.is_empty()).then(|| districts(overview)));
    tables
}

/// How many times vehicles have gone straight from one camp to the other, either way, and the age of the latest time.
pub fn legs(overview: &Overview) -> BTreeMap<[&str; 2], (u32, u64)> {
    let mut legs = BTreeMap::new();
    for leg in overview.vehicles.iter().flat_map(|vehicle| vehicle.passes.windows(2)) {
        let (from, to) = (&*leg[0].camp, &*leg[1].camp);
        if from != to {
            let (trips, latest) = legs.entry([from.min(to), from.max(to)]).or_insert((0, u64::MAX));
            (*trips, *latest) = (*trips + 1, leg[1].age_s.min(*latest));
        }
    }
    legs
}

fn camps(overview: &Overview) -> Table {
    let mut camps = Vec::from_iter(&overview.camps);
    camps.sort_by_key(|camp| (camp.district != overview.district, Reverse(camp.news_age_s.unwrap_or(u64::MAX))));
    let row = |camp: &CampOverview| {
        let reported = |figure: fn(&HubReport) -> u32| Cell::Number(camp.report.as_ref().map(|it| figure(it).into()));
        let cells = vec![
            Cell::text(&camp.name),
            Cell::Text(camp.district.clone().unwrap_or_default()),
            Cell::Age(camp.news_age_s),
            camp.not_lasting.map_or(Cell::Number(None), Cell::count),
            reported(|it| it.passes),
            reported(|it| it.short_passes),
            Cell::Age(camp.report.as_ref().map(|it| it.age_s)),
            Cell::count(camp.shelters),
        ];
        Row { cells, position: camp.position }
    };
    Table {
        file: "camps.csv",
        title: say!("overview.camps"),
        note: say!("overview.camps_note"),
        columns: &[
            "camp",
            "district",
            "news_age_h",
            "not_yet_safe",
            "passes",
            "short_passes",
            "report_age_h",
            "laptops",
        ],
        rows: camps.into_iter().map(row).collect(),
    }
}

fn vehicles(overview: &Overview) -> Table {
    let mut seen = Vec::from_iter(overview.vehicles.iter().filter_map(|it| Some((it, it.passes.last()?))));
    seen.sort_by_key(|(_, last)| last.age_s);
    let rows = seen.into_iter().map(|(vehicle, last)| {
        let (role, passes) = (Cell::Text(term("role", &vehicle.role)), Cell::count(vehicle.passes.len()));
        [Cell::text(&vehicle.name), Cell::text(&last.camp), Cell::Age(Some(last.age_s)), role, passes].into()
    });
    Table {
        file: "vehicles.csv",
        title: say!("overview.vehicles"),
        note: say!("overview.vehicles_note"),
        columns: &["vehicle", "last_seen_at", "last_seen_age_h", "kind", "passes"],
        rows: rows.collect(),
    }
}

fn routes(overview: &Overview) -> Table {
    let mut legs = Vec::from_iter(legs(overview));
    legs.sort_by_key(|&(_, (trips, _))| Reverse(trips));
    let rows = legs.into_iter().map(|([one, other], (trips, latest))| {
        [Cell::text(one), Cell::text(other), Cell::count(trips), Cell::Age(Some(latest))].into()
    });
    Table {
        file: "routes.csv",
        title: say!("overview.routes"),
        note: say!("overview.routes_note"),
        columns: &["between", "and", "trips", "last_seen_age_h"],
        rows: rows.collect(),
    }
}

fn silent(overview: &Overview) -> Table {
    let reports = || overview.camps.iter().filter_map(|camp| Some((&camp.name, camp.report.as_ref()?)));
    let vehicles =
        overview.vehicles.iter().filter_map(|it| it.passes.last().map(|last| (last.age_s, &it.name, &last.camp)));
    let mut silent = Vec::from_iter(vehicles.chain(reports().map(|(camp, report)| (report.age_s, &report.hub, camp))));
    // Reports are as slow as any other news, so silence is judged against how old they usually are.
    silent.sort_unstable();
    let usual = silent.get(silent.len().saturating_sub(1) / 2).map_or(0, |&(age, ..)| age);
    silent.retain(|&(age, ..)| age >= (LEAST_SILENCE_S + 2 * usual).min(MOST_SILENCE_S));
    for (camp, report) in reports() {
        silent.extend(report.silent_devices.iter().map(|device| (device.last_seen_s_ago, &device.name, camp)));
    }
    silent.sort_unstable();
    let named = silent.into_iter().map(|(age, name, camp)| [Cell::text(name), Cell::text(camp), Cell::Age(Some(age))]);
    let unnamed = reports().filter_map(|(camp, report)| {
        let count = (report.silent as usize).checked_sub(report.silent_devices.len()).filter(|&count| count > 0)?;
        Some([Cell::Text(say!("overview.more_silent", count = count)), Cell::text(camp), Cell::Age(None)])
    });
    Table {
        file: "silent.csv",
        title: say!("overview.silent"),
        note: say!("overview.silent_note"),
        columns: &["device", "last_seen_at", "last_seen_age_h"],
        rows: named.chain(unnamed).map(Row::from).collect(),
    }
}

fn districts(overview: &Overview) -> Table {
    let row = |district: &DistrictOverview| {
        let reported = |figure: fn(DistrictReport) -> u32| Cell::Number(district.report.map(|it| figure(it).into()));
        Row::from([
            Cell::text(&district.name),
            reported(|it| it.vehicles),
            reported(|it| it.passes_per_day),
            reported(|it| it.camps_with_short_passes),
            reported(|it| it.silent),
            Cell::Age(district.report.map(|it| it.age_s)),
        ])
    };
    Table {
        file: "districts.csv",
        title: say!("overview.districts"),
        note: say!("overview.districts_note"),
        columns: &[
            "district",
            "vehicles",
            "passes_per_day",
            "camps_with_short_passes",
            "silent_devices",
            "report_age_h",
        ],
        rows: overview.districts.iter().map(row).collect(),
    }
}

#[cfg(test)]
mod silence_tests {
    use super::*;

    #[test]
    fn hubs_are_listed_as_silent_though_most_of_them_are() {
        let camp = |days: u64| CampOverview {
            report: Some(HubReport { age_s: days * 24 * 3600, ..HubReport::default() }),
            ..CampOverview::default()
        };
        let overview = Overview { camps: [0, 10, 18].map(camp).into(), ..Overview::default() };
        assert_eq!(silent(&overview).rows.len(), 2);
    }
}
