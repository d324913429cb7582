//! A coordinator's shelter tells of another camp that is failing.

use floodline_api::{Create, Kind, Refusal, Request};
use floodline_client::{Call, Client};

use crate::scopes::token;
use crate::site::{Site, until};

const RULES: &str = include_str!("../../../../packaging/prometheus/floodline.rules.yml");

fn client(site: &Site, device: &str, scope: &str) -> Client {
    Client::new(&format!("http://{}", site.addresses(device).api.unwrap()), &token(site, device, scope))
}

#[test]
fn a_shelter_that_has_refused_writes_raises_an_alarm_at_another() {
    let mut site = Site::with(&["north,shelter,North,1MB", "south,shelter,South,"]);
    site.serve("north");
    let mut north = client(&site, "north", "write");
    let is_refused = |_| {
        let text = String::from_iter((0..600).map(|_| floodline_client::fresh_key()));
        let create =
            Create { kind: Kind::Sighting, about: None, fields: [("text".into(), text.into())].into(), key: None };
        north.ask(&Request::Create(create)).unwrap().result == Err(Refusal::Full)
    };
    assert!((0..500).any(is_refused));
    site.configure("south", &format!("discovery = false\npeers = ['{}']", site.addresses("north").links.unwrap()));
    site.serve("south");

    let get = |client: &Client, path: &str| {
        String::from_utf8(client.call(Call { method: "GET", path: path.into(), body: Vec::new() }).unwrap()).unwrap()
    };
    let (prometheus, staff) = (client(&site, "south", "metrics"), client(&site, "south", "admin"));
    let alarm = "\nfloodline_camp_alarm{camp=\"North\",alarm=\"refused_writes\"} 1\n";
    until("the alarm is raised", || get(&prometheus, "/metrics").contains(alarm));
    let page = get(&staff, "/overview");
    assert!(page.contains("data-alarm=\"North\"") && !page.contains("data-alarm=\"South\""));

    let metrics = get(&prometheus, "/metrics");
    assert!(metrics.contains("\nfloodline_camp_has_reported{camp=\"North\"} 1\n"));
    let words = RULES.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    for metric in words.filter(|word| word.starts_with("floodline_")) {
        assert!(metrics.contains(&format!("# TYPE {metric} ")), "a rule uses {metric}, which no device gives");
    }
}

#[test]
fn a_camp_that_has_never_reported_has_a_series() {
    let mut site = Site::with(&["north,shelter,North,", "south,shelter,South,"]);
    site.serve("south");
    let metrics = client(&site, "south", "metrics").call(Call { method: "GET", path: "/metrics".into(), body: vec![] });
    let metrics = String::from_utf8(metrics.unwrap()).unwrap();
    assert!(metrics.contains("\nfloodline_camp_has_reported{camp=\"North\"} 0\n"), "{metrics}");
}
