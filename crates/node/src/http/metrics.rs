//! The device's status, and what it has heard of the camps' health, in Prometheus's text format.

use std::fmt::Display;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use floodline_api::{Alarm, HubHealth, Overview, Reply, Request, Status, Traffic};

use super::reply::Outcome;
use super::request::Client;
use crate::Handle;

pub async fn metrics(State(handle): State<Handle>, client: Client) -> Outcome {
    let (Reply::Status(status), _) = client.reply(Request::Status).await? else {
        unreachable!("a request for the status is answered by the status")
    };
    let mut text = render(&status);
    if let Ok(Reply::Overview(overview)) = handle.request(Request::Overview, None).await?.result {
        text += &render_camps(&overview);
    }
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], text).into_response())
}

#[derive(Default)]
struct Exposition(String);

impl Exposition {
    fn family<V: Display>(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (String, V)>) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        self.0 += &format!("# HELP floodline_{name} {help}\n# TYPE floodline_{name} {kind}\n");
        self.0.extend(samples.into_iter().map(|(labels, value)| format!("floodline_{name}{labels} {value}\n")));
    }

    fn single(&mut self, name: &str, help: &str, value: u64) {
        self.family(name, help, [(String::new(), value)]);
    }
}

fn labels(pairs: &[(&str, &str)]) -> String {
    let escape = |value: &str| value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
    let pairs: Vec<_> = pairs.iter().map(|(name, value)| format!("{name}=\"{}\"", escape(value))).collect();
    format!("{{{}}}", pairs.join(","))
}

fn purposes(link: &str, traffic: Traffic) -> [(String, u64); 11] {
    traffic.by_purpose().map(|(purpose, bytes)| (labels(&[("link", link), ("purpose", purpose)]), bytes))
}

fn render(status: &Status) -> String {
    let mut out = Exposition::default();
    let (device, version) = (status.device.to_string(), env!("CARGO_PKG_VERSION"));
    let who = labels(&[("device", &device), ("role", &status.role), ("duty", &status.duty), ("version", version)]);
    out.family("info", "What this device is.", [(who, 1)]);
    out.single("catching_up", "1 while the device is behind what it knew before.", status.catching_up.into());
    out.single("read_only", "1 while the device's drive is full.", (status.duty == "read_only").into());
    let clock_offset = status.time.clock.saturating_sub(status.time.best);
    out.family(
        "clock_offset_seconds",
        "How far its clock is ahead of its estimate of the time.",
        [(String::new(), clock_offset)],
    );
    out.single("log_entries", "Entries of the valley's log that the device has been through.", status.entries);
    out.single("neighbours", "Devices with an open link to this one.", status.neighbours.len() as u64);
    let backlog = status.neighbours.iter().map(|neighbour| neighbour.backlog_bytes).sum();
    out.single("backlog_bytes", "Bytes left to exchange on open links.", backlog);
    out.single("capacity_bytes", "Room on an empty disk.", status.capacity_bytes);
    out.single("room_bytes", "Room left.", status.room_bytes);
    let disk = status.disk.iter().map(|(purpose, bytes)| (labels(&[("purpose", purpose)]), bytes));
    out.family("disk_bytes", "Bytes on disk.", disk);
    out.single("uncustodied_writes", "This device's writes that are only saved.", status.uncustodied);
    out.single("oldest_uncustodied_seconds", "The age of the oldest.", status.oldest_uncustodied_s.unwrap_or(0));
    out.single("only_here_writes", "This device's writes that no neighbour has taken a copy of.", status.only_here);
    out.single("not_lasting_writes", "This device's writes that are not yet lasting.", status.not_lasting);
    out.single("stranded_writes", "Those that follow a write lost to disk damage.", status.stranded);
    out.single("lost_writes", "This device's writes that disk damage has taken, at least.", status.lost_writes);
    out.single("refused_writes_total", "Own writes refused for lack of room.", status.refused_writes);
    out.single("refused_carries_total", "Others' updates refused for lack of room.", status.refused_carries);
    let received = [purposes("contact", status.contact_traffic), purposes("camp", status.camp_traffic)];
    out.family("received_bytes_total", "Bytes received from other devices.", received.into_iter().flatten());
    let news = status.news.iter().filter_map(|news| Some((labels(&[("camp", &news.camp)]), news.age_s?)));
    out.family("news_age_seconds", "The age of the latest news from each camp.", news);
    let scores = status.scores.iter().map(|(camp, score)| (labels(&[("camp", camp)]), score));
    out.family("delivery_score", "The delivery score for each camp.", scores);
    out.0
}

fn render_camps(overview: &Overview) -> String {
    let mut out = Exposition::default();
    let reports = || overview.camps.iter().filter_map(|camp| Some((&*camp.name, camp.report.as_ref()?)));
    let healths = || reports().filter_map(|(camp, report)| Some((camp, report, report.health.as_ref()?)));
    // Reports stay in their district, and a camp whose devices are all lost has nobody to make one.
    let expected =
        overview.camps.iter().filter(|it| it.district == overview.district && it.shelters + it.handhelds > 0);
    let heard = expected.map(|camp| (labels(&[("camp", &camp.name)]), u8::from(camp.report.is_some())));
    out.family("camp_has_reported", "For each camp of this district, 1 if a report from its hub has come.", heard);
    let ages = reports().map(|(camp, report)| (labels(&[("camp", camp)]), report.age_s));
    out.family("camp_report_age_seconds", "The age of the latest report from each camp's hub.", ages);
    let hubs = healths()
        .map(|(camp, report, it)| (labels(&[("camp", camp), ("hub", &report.hub), ("version", &it.version)]), 1));
    out.family("camp_hub_info", "Which device made that report.", hubs);
    let mut figure = |name, help, value: fn(&HubHealth) -> f64| {
        out.family(name, help, healths().map(|(camp, _, health)| (labels(&[("camp", camp)]), value(health))));
    };
    figure("camp_disk_used_ratio", "How full its store was.", |it| f64::from(it.disk_percent) / 100.0);
    figure("camp_refused_writes", "Writes that it had lately refused for lack of room.", |it| it.refused_writes.into());
    figure("camp_unsafe_writes", "Its writes that were a day old and not custodied.", |it| it.unsafe_writes.into());
    figure("camp_clock_offset_seconds", "How far its clock was ahead.", |it| f64::from(it.clock_off_h) * 3600.0);
    let alarms = healths().flat_map(|(camp, _, health)| {
        Alarm::ALL.map(|it| (labels(&[("camp", camp), ("alarm", it.name())]), u8::from(health.alarms.contains(&it))))
    });
    out.family("camp_alarm", "1 for each alarm that the report raises.", alarms);
    let failing = overview.districts.iter().filter(|it| Some(&it.name) != overview.district.as_ref());
    let failing = failing.filter_map(|it| Some((labels(&[("district", &it.name)]), it.report?.failing_camps?)));
    out.family("district_failing_camps", "How many camps of each other district have an alarm.", failing);
    out.0
}
