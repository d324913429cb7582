//! A vehicle's first page, for its driver: whether to stay or go, and where to go next.

use std::collections::BTreeMap;

use axum::Extension;
use floodline_api::{Coordinates, Overview};
use maud::{Markup, html};

use super::frame::Page;
use super::{find, status};
use crate::problem::Outcome;
use crate::visit::Visitor;
use crate::words::{ago, term};

const SUGGESTIONS: usize = 4;
/// A camp with no known pass is taken to have waited this long, which is as far back as the reports go.
const LONGEST_WAIT_S: u64 = 7 * 86_400;
/// A camp this far away must have waited twice as long as one next door to rank with it.
const HALVING_KM: f64 = 10.0;

struct Destination<'a> {
    camp: &'a str,
    /// Since the latest pass by any vehicle, as far as this one has heard.
    waited_s: Option<u64>,
    /// Kilometres east and north of this vehicle's latest camp.
    offset: Option<(f64, f64)>,
}

/// The page at `/`. On anything but a vehicle, and for a search, that is the page for finding people.
pub async fn or_find(Extension(visit): Visitor) -> Outcome<Markup> {
    if !visit.desk.handle.claims().role.is_vehicle() || visit.staff.is_none() || visit.uri.query().is_some() {
        return find::page(Extension(visit)).await;
    }
    let (status, overview) = (visit.device.status().await?, visit.device.overview().await?);
    let body = html! {
        h1 { (say!("driver.title")) }
        div #driver data-live {
            (status::driver_advice(&status))
            section.card.sheet {
                h2 { (say!("driver.next")) }
                ul.pairs { @for it in destinations(&overview, &status.name) { li {
                    div { strong { bdi { (it.camp) } } " " @if let Some(offset) = it.offset { small { (way(offset)) } } }
                    span { (it.waited_s.map_or_else(|| say!("driver.no_pass"), |age| say!("driver.passed", when = ago(age)))) }
                } } }
                p.aside { (say!("driver.note")) }
            }
        }
        h2 { (say!("section.find")) }
        // The usual search box takes the focus, and a phone's keyboard would then hide the advice.
        form.filter method="post" action="/" role="search" autocomplete="off" {
            input type="search" name="q" aria-label=(say!("find.label")) placeholder=(say!("find.label")) dir="auto" required;
            button { (say!("find.search")) }
        }
    };
    Ok(visit.show(Page::new("find", say!("driver.title"), body).live()).await)
}

/// The camps of the vehicle's district, or of its own route, that have waited longest for their distance.
fn destinations<'a>(overview: &'a Overview, vehicle: &str) -> Vec<Destination<'a>> {
    let mut waited = BTreeMap::new();
    for pass in overview.vehicles.iter().flat_map(|vehicle| &vehicle.passes) {
        waited.entry(&pass.camp).and_modify(|age: &mut u64| *age = pass.age_s.min(*age)).or_insert(pass.age_s);
    }
    let own = overview.vehicles.iter().find(|it| it.name == vehicle).map_or(&[][..], |it| &it.passes);
    let latest = overview.camps.iter().find(|camp| own.last().is_some_and(|pass| pass.camp == camp.name));
    let offset = |to: Option<Coordinates>| Some(to?.km_from(latest?.position?));
    let mut all = Vec::new();
    for camp in overview.places().filter(|&camp| Some(camp) != latest) {
        if camp.district == overview.district || own.iter().any(|pass| pass.camp == camp.name) {
            all.push(Destination {
                camp: &camp.name,
                waited_s: waited.get(&camp.name).copied(),
                offset: offset(camp.position),
            });
        }
    }
    let need = |it: &Destination| {
        let km = it.offset.map_or(HALVING_KM, |(east, north)| east.hypot(north));
        it.waited_s.unwrap_or(LONGEST_WAIT_S) as f64 / (HALVING_KM + km)
    };
    all.sort_by(|a, b| need(b).total_cmp(&need(a)));
    all.truncate(SUGGESTIONS);
    all
}

fn way((east, north): (f64, f64)) -> String {
    const POINTS: [&str; 8] = ["n", "ne", "e", "se", "s", "sw", "w", "nw"];
    let point = POINTS[(east.atan2(north).to_degrees() / 45.0).round().rem_euclid(8.0) as usize];
    say!("driver.way", km = format!("{:.1}", east.hypot(north)), direction = term("compass", point))
}

#[cfg(test)]
mod tests {
    use floodline_api::{CampOverview, PassOverview, VehicleOverview};

    use super::*;

    #[test]
    fn a_long_wait_outranks_a_short_drive_but_not_any_drive() {
        let camps = [("far", -90.0, 30), ("neglected", -10.0, 20), ("served", 2.0, 1), ("here", 0.0, 0)];
        let camp = |(name, east, _): (&str, f64, u64)| CampOverview {
            name: name.into(),
            position: Some(Coordinates::from_km(east, 0.0)),
            ..CampOverview::default()
        };
        let passes = camps.map(|(camp, _, hours)| PassOverview { camp: camp.into(), age_s: hours * 3600 }).into();
        let vehicles = vec![VehicleOverview { name: "truck".into(), role: "truck".into(), passes }];
        let overview = Overview { camps: camps.map(camp).into(), vehicles, ..Overview::default() };
        let next = destinations(&overview, "truck");
        assert_eq!(Vec::from_iter(next.iter().map(|it| it.camp)), ["neglected", "far", "served"]);
        assert_eq!(way(next[0].offset.unwrap()), "10.0 km west");
    }
}
