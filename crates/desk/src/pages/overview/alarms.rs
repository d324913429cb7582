//! The camps whose hubs report that they are failing, and the table of every hub's health.

use floodline_api::{Alarm, CampOverview, HubHealth, HubReport, Overview};
use maud::{Markup, html};

use super::table::{Cell, Row, Table};
use crate::pages::icons::icon;
use crate::words::ago;

/// The table has the rest.
const CAMPS_SHOWN: usize = 10;

/// The camp with the gravest alarm is first.
fn reports(overview: &Overview) -> Vec<(&CampOverview, &HubReport, &HubHealth)> {
    let reports = overview.camps.iter().filter_map(|camp| Some((camp, camp.report.as_ref()?)));
    let mut reports = Vec::from_iter(reports.filter_map(|(camp, it)| Some((camp, it, it.health.as_ref()?))));
    reports.sort_by_key(|(.., health)| Alarm::ALL.map(|alarm| !health.alarms.contains(&alarm)));
    reports
}

fn advice(alarm: Alarm, health: &HubHealth) -> String {
    match alarm {
        Alarm::RefusedWrites => say!("alarm.refused_writes", n = health.refused_writes),
        Alarm::Disk => say!("alarm.disk", percent = health.disk_percent),
        Alarm::UnsafeWrites => say!("alarm.unsafe_writes", n = health.unsafe_writes),
        Alarm::Clock => say!("alarm.clock", hours = health.clock_off_h.unsigned_abs()),
        Alarm::Version => say!("alarm.version", version = health.version),
    }
}

pub fn notices(overview: &Overview) -> Markup {
    let mut failing = reports(overview);
    failing.retain(|(.., health)| !health.alarms.is_empty());
    let districts = overview.districts.iter().filter(|district| Some(&district.name) != overview.district.as_ref());
    let districts = districts.filter_map(|it| Some((&it.name, it.report?.failing_camps.filter(|&count| count > 0)?)));
    html! {
        @for (camp, report, health) in failing.iter().take(CAMPS_SHOWN) {
            @let is_grave = health.alarms != [Alarm::Version];
            div.notice.danger[is_grave].warning[!is_grave] data-alarm=(camp.name) {
                (icon("warning"))
                div {
                    strong { (say!("alarm.camp", camp = camp.name, hub = report.hub, when = ago(report.age_s))) }
                    @for &alarm in &health.alarms { div { (advice(alarm, health)) } }
                }
            }
        }
        @if failing.len() > CAMPS_SHOWN { p.notice.danger { (say!("alarm.more", count = failing.len() - CAMPS_SHOWN)) } }
        @for (district, count) in districts {
            p.notice.warning { (icon("warning")) (say!("alarm.district", district = district, n = count)) }
        }
    }
}

pub fn table(overview: &Overview) -> Table {
    let row = |(camp, report, health): (&CampOverview, &HubReport, &HubHealth)| {
        Row::from([
            Cell::text(&camp.name),
            Cell::text(&report.hub),
            Cell::count(health.disk_percent),
            Cell::count(health.refused_writes),
            Cell::count(health.unsafe_writes),
            Cell::count(health.clock_off_h),
            Cell::text(&health.version),
            Cell::Age(Some(report.age_s)),
        ])
    };
    Table {
        file: "hubs.csv",
        title: say!("overview.hubs"),
        note: say!("overview.hubs_note"),
        columns: &[
            "camp",
            "hub",
            "disk_percent",
            "refused_writes",
            "unsafe_writes",
            "clock_off_h",
            "version",
            "report_age_h",
        ],
        rows: reports(overview).into_iter().map(row).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_camp_that_refuses_writes_is_named_first_and_a_healthy_one_is_not_named() {
        let camp = |(name, disk_percent, refused_writes): (&str, _, _)| {
            let health = HubHealth { disk_percent, refused_writes, ..HubHealth::default() }.judged(true, "");
            let report = Some(HubReport { health: Some(health), ..HubReport::default() });
            CampOverview { name: name.into(), report, ..CampOverview::default() }
        };
        let camps = [("East", 85, 0), ("North", 90, 0), ("South", 95, 532)].map(camp).into();
        let shown = notices(&Overview { camps, ..Overview::default() }).into_string();
        assert!(shown.find("532 writes").unwrap() < shown.find("North").unwrap() && !shown.contains("East"), "{shown}");
    }
}
