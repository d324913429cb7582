//! The camps drawn to scale, north upwards. It needs no map server.

use std::collections::BTreeMap;

use floodline_api::{CampOverview, Coordinates, Overview};
use floodline_ferry::{MAX_CAMPS, Network, Schedule};
use maud::{Markup, html};

use super::chart::round_down;
use super::traffic::legs;
use crate::words::ago;

/// The drawing's size, in units that are about a pixel on a laptop.
const WIDTH: f64 = 960.0;
const MAX_HEIGHT: f64 = 760.0;
const MARGIN: f64 = 56.0;
/// About the size of a label's letter.
const LETTER: (f64, f64) = (7.0, 14.0);
/// News is drawn as fresh until the first of these ages, and as old after the second.
const AGES_S: [u64; 2] = [12 * 3600, 48 * 3600];

type Point = (f64, f64);

struct Projection<'a> {
    points: BTreeMap<&'a str, Point>,
    height: f64,
    units_per_km: f64,
}

impl<'a> Projection<'a> {
    /// Returns `None` if no camp has a position.
    fn new(camps: impl Iterator<Item = (&'a String, Option<Coordinates>)>) -> Option<Self> {
        let placed = Vec::from_iter(camps.filter_map(|(name, position)| Some((name.as_str(), position?))));
        let origin = placed.first()?.1;
        let km = Vec::from_iter(placed.iter().map(|&(name, position)| (name, position.km_from(origin))));
        let bounds = |axis: fn(Point) -> f64| {
            km.iter().map(|it| axis(it.1)).fold((0.0, 0.0), |(a, b), it| (it.min(a), it.max(b)))
        };
        let ((west, east), (south, north)) = (bounds(|it| it.0), bounds(|it| it.1));
        let fitting = |room: f64, km: f64| (room - 2.0 * MARGIN) / km.max(1.0);
        let units_per_km = fitting(WIDTH, east - west).min(fitting(MAX_HEIGHT, north - south));
        let point = |(x, y): Point| {
            (
                (WIDTH / 2.0 + (x - west.midpoint(east)) * units_per_km).round(),
                (MARGIN + (north - y) * units_per_km).round(),
            )
        };
        let height = ((north - south) * units_per_km + 2.0 * MARGIN + 20.0).round();
        Some(Self { points: km.iter().map(|&(name, at)| (name, point(at))).collect(), height, units_per_km })
    }

    fn draw(&self, title: &str, contents: Markup) -> Markup {
        let km = round_down(WIDTH / 5.0 / self.units_per_km);
        let (length, y) = ((km * self.units_per_km).round(), self.height - 12.0);
        html! {
            div.scroller tabindex="0" role="group" aria-label=(title) {
                svg.map viewBox={ "0 0 " (WIDTH) " " (self.height) } role="img" aria-label=(title) {
                    (contents)
                    path.axis d={ "M12 " (y - 5.0) "v5h" (length) "v-5" } {}
                    text x=(length + 20.0) y=(y) { (say!("overview.scale", km = km)) }
                }
            }
        }
    }

    /// Puts each label above, below or beside its camp. One that fits nowhere is left to the camp's tooltip.
    fn labels(&self, labels: impl Iterator<Item = (&'a str, String)>) -> Markup {
        let mut taken = Vec::from_iter(self.points.values().map(|&centre| (centre, (16.0, 16.0))));
        let mut placed = Vec::new();
        for (camp, text) in labels {
            let Some(&(x, y)) = self.points.get(camp) else { continue };
            let size = (text.chars().count() as f64 * LETTER.0, LETTER.1);
            let aside = size.0 / 2.0 + 13.0;
            let is_free = |at: &Point| {
                let overlaps = |(other, its): &(Point, Point)| {
                    (at.0 - other.0).abs() < size.0.midpoint(its.0) && (at.1 - other.1).abs() < size.1.midpoint(its.1)
                };
                (at.0 - WIDTH / 2.0).abs() <= (WIDTH - size.0) / 2.0 && !taken.iter().any(overlaps)
            };
            if let Some(at) = [(x, y + 20.0), (x, y - 20.0), (x - aside, y), (x + aside, y)].into_iter().find(is_free) {
                taken.push((at, size));
                placed.push((at, text));
            }
        }
        html! { @for ((x, y), text) in placed { text.name x=(x) y=(y + 4.0) { (text) } } }
    }
}

/// A square for a camp with a laptop, and a circle for one without.
fn marker((x, y): Point, has_laptop: bool, class: &str, tooltip: &str) -> Markup {
    html! {
        rect class={ "marker " (class) } x=(x - 7.0) y=(y - 7.0) width="14" height="14" rx=(if has_laptop { 2 } else { 7 }) {
            title { (tooltip) }
        }
    }
}

fn vehicle((x, y): Point, tooltip: &str) -> Markup {
    html! { path.vehicle d={ "M" (x - 5.0) " " (y + 4.0) "h10l-5-9z" } { title { (tooltip) } } }
}

fn camp(camp: &CampOverview, (x, y): Point, most_not_lasting: u64) -> Markup {
    let class = match camp.news_age_s {
        Some(age) if age < AGES_S[0] => "fresh",
        Some(age) if age < AGES_S[1] => "ageing",
        _ => "old",
    };
    let news = camp.news_age_s.map_or_else(|| say!("overview.unknown"), ago);
    html! {
        @if let Some(writes @ 1..) = camp.not_lasting {
            circle.unsafe cx=(x) cy=(y) r=((12.0 + 14.0 * (writes as f64 / most_not_lasting as f64).sqrt()).round()) {}
        }
        @if camp.report.as_ref().is_some_and(|report| report.short_passes > 0) { circle.short cx=(x) cy=(y) r="13" {} }
        (marker((x, y), camp.shelters > 0, class, &say!("overview.tooltip", camp = camp.name, when = news)))
    }
}

/// A position that only a revoked shelter has given is drawn too, and labelled as such.
pub fn drawn_at(camp: &CampOverview) -> Option<Coordinates> {
    camp.position.or(camp.unconfirmed_position)
}

pub fn of_traffic(overview: &Overview) -> Markup {
    let is_drawn = |camp: &&CampOverview| overview.camps.len() <= MAX_CAMPS || camp.district == overview.district;
    let camps = || overview.places().filter(is_drawn);
    let Some(map) = Projection::new(camps().map(|camp| (&camp.name, drawn_at(camp)))) else { return html! {} };
    let at = |camp: &str| map.points.get(camp).copied();
    let legs = legs(overview);
    let busiest = legs.values().map(|&(trips, _)| trips).max().unwrap_or(1);
    let most_not_lasting = camps().filter_map(|camp| camp.not_lasting).max().unwrap_or(0);
    let mut last_seen = BTreeMap::<&str, Vec<&str>>::new();
    for it in &overview.vehicles {
        if let Some(last) = it.passes.last() {
            last_seen.entry(&last.camp).or_default().push(&it.name);
        }
    }
    let label = |camp: &CampOverview| match camp.news_age_s {
        _ if camp.position.is_none() => say!("overview.label_unconfirmed", camp = camp.name),
        Some(age) => say!("overview.label", camp = camp.name, hours = age / 3600),
        None => camp.name.clone(),
    };
    let contents = html! {
        @for ([one, other], (trips, _)) in legs { @if let Some((from, to)) = at(one).zip(at(other)) {
            @let share = f64::from(trips) / f64::from(busiest);
            line.leg x1=(from.0) y1=(from.1) x2=(to.0) y2=(to.1)
                stroke-width=(format!("{:.1}", 0.6 + 2.4 * share)) opacity=(format!("{:.2}", 0.1 + 0.6 * share)) {}
        } }
        @for it in camps() { @if let Some(point) = at(&it.name) { (camp(it, point, most_not_lasting)) } }
        @for (camp, names) in last_seen { @if let Some((x, y)) = at(camp) { (vehicle((x + 10.0, y - 9.0), &names.join(", "))) } }
        (map.labels(camps().map(|camp| (&*camp.name, label(camp)))))
    };
    html! { section.card { (map.draw(&say!("overview.map"), contents)) (legend()) } }
}

fn legend() -> Markup {
    let centre = (11.0, 11.0);
    let keys = [
        (marker(centre, true, "fresh", ""), say!("overview.key_fresh", hours = AGES_S[0] / 3600)),
        (marker(centre, true, "ageing", ""), say!("overview.key_fresh", hours = AGES_S[1] / 3600)),
        (marker(centre, true, "old", ""), say!("overview.key_old")),
        (marker(centre, false, "", ""), say!("overview.key_no_laptop")),
        (html! { circle.unsafe cx="11" cy="11" r="10" {} }, say!("overview.key_unsafe")),
        (html! { circle.short cx="11" cy="11" r="9" {} }, say!("overview.key_short")),
        (vehicle(centre, ""), say!("overview.key_vehicle")),
        (html! { path.leg d="M0 11h22" stroke-width="2" {} }, say!("overview.key_leg")),
    ];
    html! { ul.legend { @for (sign, meaning) in keys { li { svg viewBox="0 0 22 22" aria-hidden="true" { (sign) } (meaning) } } } }
}

pub fn of_plan(network: &Network, schedule: &Schedule) -> Markup {
    let Some(map) = Projection::new(network.camps.iter().map(|camp| (&camp.name, camp.position))) else {
        return html! {};
    };
    let at = |camp: usize| map.points[&*network.camps[camp].name];
    let contents = html! {
        defs { marker #arrow viewBox="0 0 10 10" refX="5" refY="5" markerWidth="4" markerHeight="4" orient="auto" {
            path d="M0 0 10 5 0 10z" {}
        } }
        @for (number, route) in schedule.routes.iter().enumerate() {
            @for (from, to) in route.stops.iter().zip(route.stops.iter().cycle().skip(1)) {
                @let ((x1, y1), (x2, y2)) = (at(from.camp), at(to.camp));
                path.route data-route=(number % 3) marker-mid="url(#arrow)"
                    d=(format!("M{x1} {y1}L{} {}L{x2} {y2}", x1.midpoint(x2), y1.midpoint(y2))) {}
            }
        }
        @for camp in &network.camps { @if let Some(&point) = map.points.get(&*camp.name) {
            (marker(point, camp.shelters > 0, "", &camp.name))
        } }
        (map.labels(network.camps.iter().map(|camp| (&*camp.name, camp.name.clone()))))
    };
    html! { section.card { (map.draw(&say!("ferry.map"), contents)) } }
}
