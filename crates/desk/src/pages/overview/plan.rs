//! The ferry planner's page, and its exports.

use std::str::FromStr;

use axum::Extension;
use axum::response::Response;
use floodline_ferry::export::{clock, routes_gpx, timetable_csv};
use floodline_ferry::{Network, Plan, Route, Spare};
use maud::{Markup, html};

use super::{chart, csv_download, download, framed, map, require_shelter};
use crate::address::Path;
use crate::pages::form::Typed;
use crate::pages::icons::icon;
use crate::plans::Planned;
use crate::problem::{Outcome, Problem};
use crate::visit::Visitor;
use crate::words::term;

/// The boxes for unreachable camps have this before the camp's name.
const UNREACHABLE: &str = "unreachable/";

fn read_spare(typed: &Typed) -> Outcome<Spare> {
    fn number<T: FromStr>(typed: &Typed, name: &str, usual: T) -> Outcome<T> {
        let parsed = if typed.0.contains_key(name) { typed.get(name).parse() } else { Ok(usual) };
        parsed.map_err(|_| Problem::invalid(say!("ferry.not_a_number", input = term("ferry_input", name))))
    }
    let usual = Spare::default();
    Ok(Spare {
        vehicles: number(typed, "vehicles", usual.vehicles)?,
        km_per_day: number(typed, "km_per_day", usual.km_per_day)?,
        speed_kmh: number(typed, "speed", usual.speed_kmh)?,
        range_km: number(typed, "range", usual.range_km)?,
        refuel_minutes: number(typed, "refuel", usual.refuel_minutes)?,
        stop_minutes: number(typed, "stop", usual.stop_minutes)?,
        unreachable: typed.0.keys().filter_map(|name| name.strip_prefix(UNREACHABLE)).map(String::from).collect(),
    })
}

pub async fn page(Extension(visit): Visitor) -> Outcome<Response> {
    require_shelter(&visit)?;
    let (typed, network) = (visit.query(), Network::from_overview(&visit.device.overview().await?));
    let form = form(&typed, &network);
    let shown = async {
        let planned = match typed.0.contains_key("km_per_day") {
            true => Some(visit.desk.plans.make(network, read_spare(&typed)?, visit.device.now()).await?),
            false => None,
        };
        Ok(visit.show(framed(&visit, html! { @if let Some(it) = planned { (result(&it)) } (form) })).await)
    };
    Ok(visit.or_again(shown.await, framed(&visit, form.clone())).await)
}

pub async fn export(Extension(visit): Visitor, Path((token, file)): Path<(String, String)>) -> Outcome<Response> {
    let kept = visit.desk.plans.get(&token).await;
    let Planned { network, plan, start, .. } = &*kept.ok_or_else(|| Problem::invalid(say!("ferry.forgotten")))?;
    let start = jiff::Timestamp::from_second(*start).unwrap_or_default();
    match &*file {
        "plan.csv" => Ok(csv_download("plan.csv", &timetable_csv(network, &plan.schedule, start))),
        "plan.gpx" => Ok(download("plan.gpx", "application/gpx+xml", routes_gpx(network, &plan.schedule))),
        _ => Err(Problem::no_such_page()),
    }
}

fn form(typed: &Typed, network: &Network) -> Markup {
    let usual = Spare::default();
    let inputs = [
        ("vehicles", usual.vehicles.into()),
        ("km_per_day", usual.km_per_day),
        ("speed", usual.speed_kmh),
        ("range", usual.range_km),
        ("refuel", usual.refuel_minutes),
        ("stop", usual.stop_minutes),
    ];
    html! {
        section.card.sheet {
            h2 { (say!("ferry.spare")) }
            form method="get" action="/overview/plan" {
                p { (say!("ferry.lead")) }
                div.fields.figures-form { @for (name, usual) in inputs { label.field {
                    span.label { (term("ferry_input", name)) }
                    input name=(name) inputmode="decimal" required value=(typed.0.get(name).unwrap_or(&usual.to_string()));
                } } }
                details.narrow open[typed.0.keys().any(|name| name.starts_with(UNREACHABLE))] {
                    summary { (say!("ferry.unreachable")) }
                    div.choices { @for camp in network.camps.iter().filter(|camp| camp.position.is_some()) {
                        @let name = format!("{UNREACHABLE}{}", camp.name);
                        label { input type="checkbox" name=(name) checked[typed.0.contains_key(&name)]; bdi { (camp.name) } }
                    } }
                }
                button.primary { (say!("ferry.make")) }
            }
        }
    }
}

fn hours(wait: Option<f64>) -> String {
    wait.map_or_else(|| say!("ferry.never"), |hours| say!("ferry.hours", hours = format!("{hours:.1}")))
}

fn result(Planned { token, network, plan, .. }: &Planned) -> Markup {
    let passes = network.trails.iter().map(Vec::len).sum::<usize>();
    let stops = || plan.schedule.routes.iter().flat_map(|route| &route.stops);
    let skipped = (0..plan.camps.len()).filter(|&camp| stops().all(|stop| stop.camp != camp));
    let skipped = Vec::from_iter(skipped.map(|camp| &*plan.camps[camp]));
    html! {
        div.columns.even {
            section.card {
                h2 { (say!("ferry.forecast")) }
                table #forecast {
                    thead { tr { td {} th { (say!("ferry.before")) } th { (say!("ferry.after")) } } }
                    tbody {
                        tr { th scope="row" { (say!("ferry.p50")) } td { (hours(plan.before.p50_h)) } td { (hours(plan.after.p50_h)) } }
                        tr { th scope="row" { (say!("ferry.p95")) } td { (hours(plan.before.p95_h)) } td { (hours(plan.after.p95_h)) } }
                    }
                }
                p.aside { (say!("ferry.basis", passes = passes, km = plan.schedule.km_per_day().round())) }
                @if !skipped.is_empty() { p.aside { (say!("ferry.skipped", camps = skipped.join(", "))) } }
                div.actions {
                    button data-print { (icon("print")) (say!("list.print")) }
                    a.button href={ "/overview/plan/" (token) "/plan.csv" } { (icon("download")) (say!("overview.csv")) }
                    a.button href={ "/overview/plan/" (token) "/plan.gpx" } { (icon("download")) (say!("ferry.gpx")) }
                }
            }
            section.card { h2 { (say!("ferry.curve")) } (chart::wait_against_kilometres(plan)) }
        }
        (map::of_plan(network, &plan.schedule))
        @for (it, number) in plan.schedule.routes.iter().zip(1..) { (route(plan, it, number)) }
        (advice(plan))
    }
}

fn route(plan: &Plan, route: &Route, number: u32) -> Markup {
    let title = say!("ferry.route", number = number);
    html! {
        section.card.listing {
            h2 { (title) }
            p { (say!("ferry.rounds", n = route.vehicles, km = format!("{:.1}", route.km), period = clock(plan.schedule.period_h))) }
            div.scroller tabindex="0" role="group" aria-label=(title) { table {
                thead { tr { th { (say!("ferry.arrive")) } th { (say!("overview.camp")) } th { (say!("ferry.then")) } } }
                tbody { @for stop in &route.stops { tr {
                    @let km = format!("{:.1}", stop.km_to_next);
                    td { "+" (clock(stop.hour)) }
                    td { bdi { (plan.camps[stop.camp]) } }
                    td { @if stop.refuel { (say!("ferry.refuel_and_go", km = km)) } @else { (say!("ferry.go", km = km)) } }
                } } }
            } }
        }
    }
}

fn advice(plan: &Plan) -> Markup {
    html! {
        div.columns.even {
            section.card {
                h2 { (say!("ferry.laptops")) }
                @if plan.laptops.is_empty() { p { (say!("ferry.no_laptops")) } }
                ul.pairs { @for it in &plan.laptops { li {
                    bdi { (plan.camps[it.camp]) }
                    span { (say!("ferry.laptop", percent = (100.0 * it.share_of_writes).round(), wait = hours(Some(it.hours_to_shelter)))) }
                } } }
            }
            section.card {
                h2 { (say!("ferry.uplinks")) }
                @if plan.uplinks.is_empty() { p { (say!("ferry.no_uplinks")) } }
                ul.pairs { @for it in &plan.uplinks { li {
                    div { bdi { (plan.camps[it.camps[0]]) } " – " bdi { (plan.camps[it.camps[1]]) } }
                    span { (say!("ferry.uplink", wait = hours(it.wait.p95_h))) }
                } } }
            }
        }
    }
}
