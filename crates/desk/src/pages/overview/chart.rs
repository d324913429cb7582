//! The plot of the forecast wait against the kilometres a day.

use floodline_ferry::{Plan, Wait};
use maud::{Markup, html};

/// The plot's area within a drawing of 400 by 250.
const LEFT: f64 = 40.0;
const RIGHT: f64 = 380.0;
const TOP: f64 = 26.0;
const BOTTOM: f64 = 205.0;

/// The largest of 1, 2 or 5 times a power of ten that is no more than `value`.
pub fn round_down(value: f64) -> f64 {
    let power = 10_f64.powf(value.log10().floor());
    [5.0, 2.0].into_iter().map(|step| step * power).find(|&round| round <= value).unwrap_or(power)
}

/// Round numbers from 0 to `most`.
fn ticks(most: f64) -> impl Iterator<Item = f64> {
    let step = round_down(most / 2.5).max(1.0);
    (0..=(most / step) as u32).map(move |tick| f64::from(tick) * step)
}

pub fn wait_against_kilometres(plan: &Plan) -> Markup {
    let most_km = plan.curve.iter().map(|point| point.km_per_day).fold(1.0, f64::max);
    let most_hours = plan.curve.iter().filter_map(|point| point.wait.p95_h.or(point.wait.p50_h)).fold(1.0, f64::max);
    let x = |km: f64| (LEFT + (RIGHT - LEFT) * km / most_km).round();
    let y = |hours: f64| (BOTTOM - (BOTTOM - TOP) * hours / most_hours).round();
    let series = |class: &str, hours: fn(Wait) -> Option<f64>| {
        let points = Vec::from_iter(plan.curve.iter().filter_map(|it| Some((it.km_per_day, hours(it.wait)?))));
        html! { g class=(class) {
            polyline points={ @for &(km, hours) in &points { (x(km)) "," (y(hours)) " " } } {}
            @for &(km, hours) in &points { circle cx=(x(km)) cy=(y(hours)) r="3.5" {
                title { (say!("ferry.point", km = km.round(), hours = format!("{hours:.1}"))) }
            } }
        } }
    };
    let planned = x(plan.schedule.km_per_day());
    html! {
        svg.chart viewBox="0 0 400 250" role="img" aria-label=(say!("ferry.curve")) {
            @for hours in ticks(most_hours) {
                path.grid d={ "M" (LEFT) " " (y(hours)) "H" (RIGHT) } {}
                text x=(LEFT - 6.0) y=(y(hours) + 4.0) text-anchor="end" { (hours) }
            }
            @for km in ticks(most_km) { text x=(x(km)) y=(BOTTOM + 18.0) text-anchor="middle" { (km) } }
            path.axis d={ "M" (planned) " " (TOP - 6.0) "V" (BOTTOM) } {}
            text x=(planned) y="14" text-anchor="end" { (say!("ferry.this_plan")) }
            text x="0" y="14" { (say!("ferry.axis_hours")) }
            text x=(LEFT.midpoint(RIGHT)) y="244" text-anchor="middle" { (say!("ferry_input.km_per_day")) }
            (series("p95", |wait| wait.p95_h))
            (series("p50", |wait| wait.p50_h))
        }
        ul.legend { @for (class, meaning) in [("p95", say!("ferry.p95")), ("p50", say!("ferry.p50"))] {
            li { svg viewBox="0 0 22 22" aria-hidden="true" { g class=(class) { polyline points="0,11 22,11" {} } } (meaning) }
        } }
    }
}
