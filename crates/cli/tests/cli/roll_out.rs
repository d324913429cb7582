//! Invitations for several phones, and the list of devices.

use serde_json::Value;

use crate::site::{Site, radio, until};

fn names(devices: &Value) -> Vec<&str> {
    let mut names: Vec<_> = devices.as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap()).collect();
    names.sort_unstable();
    names
}

#[test]
fn one_code_admits_its_stated_number_of_phones_and_each_can_be_revoked_alone() {
    let mut site = Site::with(&["desk,shelter,North"]);
    let phones = ["a", "b", "c", "d", "e", "f"];
    let camp = radio();
    site.tune(&[&["desk"], &phones[..]].concat(), camp);
    site.run("", "delegate desk");
    site.serve("desk");
    site.refuses("desk", "invite --phones 0", "from 1 to 1000");
    let link = site.json("desk", "invite --phones 3")["link"].as_str().unwrap().to_owned();
    assert!(link.starts_with("floodline://join/"));

    let join = |phone| site.attempt(phone, &format!("join {link} --name {phone}"));
    let outcomes =
        std::thread::scope(|race| phones.map(|it| race.spawn(move || join(it))).map(|it| it.join().unwrap()));
    assert!(outcomes.iter().filter_map(|it| it.as_ref().err()).all(|it| it.contains("already been used")));
    let (joined, left_out): (Vec<_>, Vec<_>) = phones.into_iter().zip(outcomes).partition(|(_, it)| it.is_ok());
    let [(stolen, _), (honest, _), (never_started, _)] = joined[..] else { panic!("{joined:?}") };
    assert_eq!(names(&site.json("desk", "devices --role handheld")), [stolen, honest, never_started]);

    site.run("desk", &format!("revoke {stolen} --yes"));
    // In range it would lock itself before it could write.
    site.configure(stolen, "discovery = false");
    for (phone, seen) in [(stolen, "Bo Chen"), (honest, "Ana Ruiz")] {
        site.serve(phone);
        site.write(phone, &format!("sighting '{seen}'"));
    }
    site.signal(stolen, "TERM");
    site.tune(&[stolen], camp);
    site.serve(stolen);
    until("the honest phone is heard", || site.finds("desk", "Ana Ruiz"));
    until("the stolen phone is turned away", || site.json(stolen, "status")["turned_away_by"].is_string());
    assert!(site.json(stolen, "status")["protection"] == "revoked" && !site.finds("desk", "Bo Chen"));
    assert_eq!(names(&site.json("desk", "devices --state revoked")), [stolen]);

    let code = site.json("desk", "invite --phones 50")["code"].as_str().unwrap().to_owned();
    site.run("desk", &format!("invite --end {code}"));
    site.refuses(left_out[0].0, &format!("join {code} --name late"), "expired");
    site.refuses("desk", "invite --end 0000-0000-0000", "has not given out");
}

#[test]
fn devices_gives_camps_versions_and_when_each_was_last_heard_of() {
    let mut site = Site::with(&[
        "north,shelter,North",
        "south,shelter,South",
        "far,handheld,South",
        "boxed,handheld,South",
        "truck,truck,",
    ]);
    site.tune(&["south", "far", "truck"], radio());
    ["south", "far"].iter().for_each(|device| site.serve(device));
    site.write("far", "sighting 'Ana Ruiz'");
    until("its own shelter has the sighting", || site.finds("south", "Ana Ruiz"));
    site.signal("far", "TERM");
    site.signal("south", "TERM");
    site.tune(&["north", "south", "truck"], radio());
    ["north", "south", "truck"].iter().for_each(|device| site.serve(device));
    let current = format!("devices --runs {}", env!("CARGO_PKG_VERSION"));
    until("the sighting has crossed", || site.finds("north", "Ana Ruiz"));
    until("the three have met", || names(&site.json("north", &current)) == ["north", "south", "truck"]);
    assert_eq!(site.json("north", "devices truck")[0]["in_range"], true);
    site.signal("truck", "TERM");
    until("the truck has left", || site.json("north", "devices truck")[0]["in_range"] == false);

    site.signal("north", "TERM");
    site.serve("north");
    let [truck, far] = ["truck", "FAR"].map(|name| site.json("north", &format!("devices {name}"))[0].clone());
    assert!(truck["version"] == env!("CARGO_PKG_VERSION") && truck["last_heard_s"].is_u64(), "{truck}");
    assert!(far["camp"] == "South" && far["version"].is_null() && far["last_heard_s"].is_u64(), "{far}");
    for (filter, expected) in [
        ("--camp south", &["boxed", "far", "south"][..]),
        ("--camp South --role shelter", &["south"]),
        ("--silent-for 1h", &["boxed"]),
        ("--runs unknown", &["boxed", "far"]),
        ("--runs older", &[]),
    ] {
        assert_eq!(names(&site.json("north", &format!("devices {filter}"))), expected, "{filter}");
    }
    site.shows("north", "devices", &["LAST HEARD OF", "South", env!("CARGO_PKG_VERSION"), " ago"]);
}

#[test]
fn a_phone_that_joins_twice_uses_one_place() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.tune(&["desk", "a", "b", "c"], radio());
    site.run("", "delegate desk");
    site.serve("desk");
    let code = site.json("desk", "invite --phones 2")["code"].as_str().unwrap().to_owned();
    for phone in ["a", "a", "b"] {
        site.run(phone, &format!("join {code} --name {phone}"));
    }
    site.refuses("c", &format!("join {code} --name c"), "already been used");
}

#[test]
fn the_phone_that_took_a_codes_last_place_can_repeat_its_join() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.tune(&["desk", "a"], radio());
    site.run("", "delegate desk");
    site.serve("desk");
    let code = site.json("desk", "invite")["code"].as_str().unwrap().to_owned();
    for _ in 0..2 {
        site.run("a", &format!("join {code} --name a"));
    }
}
