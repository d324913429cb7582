//! Enrolling a fleet of several districts, and dividing one that is running.

use std::fs;

use crate::site::{Site, until};

/// Each district's name, camps and number of its first publisher, in the map that a device starts with.
fn districts(site: &Site, device: &str) -> Vec<String> {
    let map = site.folder(device).enrolment().unwrap().fleet.map.clone().unwrap();
    let camps = |id| Vec::from_iter(map.camps.values().filter(|it| it.district == id).map(|it| &*it.name)).join("+");
    map.numbered().map(|(id, it)| format!("{} {} {}", it.name, camps(id), it.publishers[0].0)).collect()
}

#[test]
fn the_enrolment_sheet_gives_districts_and_a_slip_in_it_enrols_nobody() {
    let site = Site::with(&["weir,shelter,Weir", "mill,shelter,Mill", "quay,shelter,Quay"]);
    let sheet =
        |rows: &str| fs::write(site.path("more.csv"), format!("name;role;camp;District;Lat;Lon\n{rows}")).unwrap();
    let rows = "a;handheld;Weir;Hills;9,5;76,25\nb;handheld;Quay;Coast;;\nt;truck;;border;;\n";
    site.refuses("", "enrol d --camp Ford --district Coast", "these have none: Weir, Mill, Quay");
    for (last, refusal) in [
        ("c;handheld;Mill;Hills;;\nu;truck;;Hills/Coast;;", "has no camps"),
        ("", "these have none: Mill"),
        ("c;handheld;Weir;Coast;;", "is in \"Hills\" elsewhere"),
        ("c;handheld;Mill;N/A;;", "cannot be the name of a district"),
        ("c;handheld;Mill;Hills;95;76", "in degrees"),
    ] {
        sheet(&format!("{rows}{last}"));
        site.refuses("", "enrol --csv more.csv", refusal);
    }
    sheet(&format!("{rows}c;handheld;Mill;hills;;"));
    site.run("", "enrol --csv more.csv");
    assert_eq!(districts(&site, "c"), ["Hills Weir+Mill 1", "Coast Quay 3"]);

    site.refuses("", "enrol d --camp Ford", "these have none: Ford");
    site.refuses("", "enrol d --camp Mill --district Coast", "is in \"Hills\" elsewhere");
    site.run("", "enrol d --camp Ford --district Coast");
    assert_eq!(districts(&site, "d"), ["Hills Weir+Mill 1", "Coast Quay+Ford 3"]);
    let map = site.folder("d").enrolment().unwrap().fleet.map.clone().unwrap();
    assert_eq!(map.camps.values().next().unwrap().position.unwrap().degrees(), (9.5, 76.25));
    assert_eq!(Vec::from_iter(map.vehicles.values()), [&None]);

    fs::write(site.path("map.csv"), "camp,vehicle,district\nMill,,Coast\n,t,Coast\n").unwrap();
    site.run("", "fleet divide map.csv --to devices/d");
    assert_eq!(districts(&site, "d"), ["Hills Weir 1", "Coast Mill+Quay+Ford 3"]);
    let map = site.folder("d").enrolment().unwrap().fleet.map.clone().unwrap();
    assert_eq!(Vec::from_iter(map.vehicles.values().map(|it| it.map(|district| district.0))), [Some(1)]);
}

#[test]
fn a_running_fleet_is_divided_and_keeps_its_records_and_its_news_flowing() {
    let shelters = ["weir", "mill", "quay", "ford"];
    let mut site = Site::with(&["weir,shelter,Weir", "mill,shelter,Mill", "quay,shelter,Quay", "ford,shelter,Ford"]);
    fs::copy(site.path("fleet.key"), site.path("spare.key")).unwrap();
    site.tune(&shelters, crate::site::radio());
    site.serve("quay");
    site.write("quay", "sighting 'Ana Ruiz'");
    site.signal("quay", "TERM");

    fs::write(site.path("map.csv"), "camp,district,publisher\nWeir,Hills,\nMill,Hills,yes\nQuay,Coast,\nFord,Coast,\n")
        .unwrap();
    site.shows("", "fleet divide map.csv --to devices/weir", &["published by mill, then weir"]);
    assert_eq!(districts(&site, "weir"), ["Hills Weir+Mill 2", "Coast Quay+Ford 3"]);
    site.serve("weir");
    site.write("weir", "sighting 'Bo Chen'");
    shelters[1..].iter().for_each(|shelter| site.serve(shelter));
    until("the map has spread", || site.run("ford", "overview --json").contains("Coast"));
    for shelter in shelters {
        until("both names have crossed", || site.finds(shelter, "Ana Ruiz") && site.finds(shelter, "Bo Chen"));
    }

    site.run("", "fleet catch-up devices/weir --fleet spare.key");
    site.run("", "enrol late --camp Quay --fleet spare.key");
    assert_eq!(districts(&site, "late"), districts(&site, "weir"));
}
