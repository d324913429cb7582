//! The device's status in Prometheus's text format.

use std::fmt::Display;

use axum::http::header;
use axum::response::IntoResponse;
use floodline_api::{Reply, Request, Status, Traffic};

use super::reply::Outcome;
use super::request::Client;

pub async fn metrics(client: Client) -> Outcome {
    let (Reply::Status(status), _) = client.reply(Request::Status).await? else {
        unreachable!("a request for the status is answered by the status")
    };
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], render(&status)).into_response())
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
