//! A plan as files: a timetable for a spreadsheet, and routes for a navigation device.

use floodline_api::Coordinates;
use floodline_sheets::csv_line;
use jiff::{SignedDuration, Timestamp};
use quick_xml::escape::escape;

use crate::{Network, Schedule};

/// A timetable covers the rounds that start within a week, and at least one for each vehicle.
const TIMETABLE_H: f64 = 168.0;

/// A line of CSV that ends with a latitude and a longitude. Those are left as numbers, even if they are negative.
pub fn csv_line_with_position(cells: &[String], position: Option<Coordinates>) -> String {
    let position = position.map_or(",".into(), |at| format!("{:.6},{:.6}", at.latitude, at.longitude));
    format!("{},{position}\r\n", csv_line(cells).trim_end())
}

/// Hours as `H:MM`.
pub fn clock(hours: f64) -> String {
    let minutes = (hours * 60.0).round() as u64;
    format!("{}:{:02}", minutes / 60, minutes % 60)
}

/// One row for each stop of each vehicle, for a plan that begins at `start`.
pub fn timetable_csv(network: &Network, schedule: &Schedule, start: Timestamp) -> String {
    let mut text = csv_line(["vehicle", "hour", "time", "camp", "refuel", "km_to_next", "latitude", "longitude"]);
    let routes = schedule.routes.iter().flat_map(|route| std::iter::repeat_n(route, route.vehicles as usize));
    for ((itinerary, route), vehicle) in schedule.itineraries().zip(routes).zip(1..) {
        let rounds = (TIMETABLE_H / schedule.period_h / f64::from(route.vehicles)).ceil() as usize;
        for stop in itinerary.take(rounds * route.stops.len()) {
            let camp = &network.camps[stop.camp];
            let time =
                start.checked_add(SignedDuration::from_secs((stop.hour * 3600.0) as i64)).unwrap_or(Timestamp::MAX);
            let cells = [
                format!("{vehicle}"),
                format!("{:.2}", stop.hour),
                format!("{time:.0}"),
                camp.name.clone(),
                if stop.refuel { "yes" } else { "no" }.into(),
                format!("{:.1}", stop.km_to_next),
            ];
            text += &csv_line_with_position(&cells, camp.position);
        }
    }
    text
}

/// Each route as a GPX 1.1 route that ends where it began.
pub fn routes_gpx(network: &Network, schedule: &Schedule) -> String {
    let mut text = String::from("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
    text += "<gpx version=\"1.1\" creator=\"Floodline\" xmlns=\"http://www.topografix.com/GPX/1/1\">\n";
    for (route, number) in schedule.routes.iter().zip(1..) {
        let (km, period) = (route.km, clock(schedule.period_h));
        text += &format!("<rte><name>Route {number}</name><desc>{km:.1} km, every {period} h</desc>\n");
        let times =
            route.stops.iter().map(|it| format!("+{}{}", clock(it.hour), if it.refuel { ", refuel" } else { "" }));
        for (stop, note) in route.stops.iter().cycle().zip(times.chain(["end of the round".into()])) {
            let camp = &network.camps[stop.camp];
            let Coordinates { latitude, longitude } = camp.position.expect("routes hold only camps with a position");
            // GPX has longitudes up to 180 but not including it, and this one is rounded to six places.
            let longitude = if (longitude * 1e6).round() >= 180e6 { -180.0 } else { longitude };
            let name = escape(&camp.name);
            text += &format!("<rtept lat=\"{latitude:.6}\" lon=\"{longitude:.6}\">");
            text += &format!("<name>{name}</name><desc>{note}</desc></rtept>\n");
        }
        text += "</rte>\n";
    }
    text + "</gpx>\n"
}
