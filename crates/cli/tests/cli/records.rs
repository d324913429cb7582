//! A day at a desk, and devices finding each other.

use floodline_client::{Call, Client};

use crate::site::{Site, radio, until};

#[test]
fn a_shelter_keeps_people_rosters_and_supplies_across_a_kill() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    let first = "report 'Ana Ruiz' --age 34 --place 'Mill road' --contact 'tent 4' --key first";
    let report = site.write("desk", first);
    site.shows("desk", first, &["Already saved", &report]);
    site.refuses("desk", "report 'Ana Ruiz' --key first", "a different write");
    site.write("desk", &format!("sighting 'Anna Ruis' --about {report} --status injured"));
    site.write("desk", &format!("edit {report} --set status=alive --set height:=162 --unset contact"));
    let roster = site.write("desk", "roster create 'School hall'");
    site.write("desk", &format!("roster check-in {roster} 'Bo Chen' --age 7"));
    site.write("desk", &format!("roster check-in {roster} 'Ife Okafor'"));
    site.write("desk", &format!("roster check-out {roster} 'ife okafor'"));
    let water = site.write("desk", "supply create water 100");
    site.write("desk", &format!("supply receive {water} 50"));
    site.write("desk", &format!("supply hand-out {water} 8"));

    site.signal("desk", "KILL");
    site.refuses("desk", "status", "floodline serve");
    site.serve("desk");
    site.shows("desk", "search ruiz ana", &["Ana Ruiz", "alive", "Anna Ruis", "injured", "This covers"]);
    site.shows("desk", "search Bo Chen", &["on a roster", "School hall"]);
    site.shows("desk", "search Ife Okafor", &["Ife Okafor  checked out"]);
    site.shows(
        "desk",
        "search Ana Okafor",
        &["No match here yet", "less alike:\n  Ife Okafor  checked out", "\n  Ana Ruiz"],
    );
    site.shows("desk", "list supply", &["water", "142"]);
    site.shows("desk", &format!("read {report}"), &["version 2", "Mill road"]);
    let fields = &site.json("desk", &format!("read {report}"))["fields"];
    assert!(fields["height"][0]["value"] == 162 && fields["contact"].is_null());
    site.shows("desk", "status", &["a shelter of North", "not yet custodied"]);
    for line in ["status", "export people"] {
        let (_, unread) = std::io::pipe().unwrap();
        assert!(site.command("desk", line).stdout(unread).status().unwrap().success(), "{line} | head");
    }

    assert!(site.signal("desk", "TERM").success());
    site.shows("desk", "verify", &["Sound"]);
    assert!(!site.log("desk").contains("Ruiz"));
}

#[test]
fn a_record_cannot_command_the_terminal() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    let record = site.write("desk", "sighting Ana --text '\x1b[2J\x07'");
    assert!(!site.run("desk", &format!("read {record}")).contains(['\x1b', '\x07']));
}

#[test]
fn a_camp_finds_itself_by_broadcast_and_takes_custody() {
    let mut site = Site::with(&["desk,shelter,North", "one,handheld,North", "two,handheld,North"]);
    site.tune(&["desk", "one", "two"], radio());
    ["one", "two", "desk"].into_iter().for_each(|device| site.serve(device));
    let record = site.write("one", "sighting 'Ana Ruiz'");
    site.shows("one", &format!("stage {record} --until custodied --wait 90"), &["three"]);
    until("the other handheld finds her", || site.finds("two", "Ana Ruiz"));
    site.shows("two", &format!("fetch {record} --wait 90"), &["Ana Ruiz"]);
    site.shows("one", &format!("release {record}"), &["Released"]);
    site.refuses("two", &format!("stage {record}"), "did not make that write");
    site.refuses("two", "revoke one --yes", "only a shelter");
    site.refuses("desk", "lost two", "--yes");
    site.shows("desk", "lost two --yes", &["two (device 3)"]);
}

#[test]
fn two_shelters_link_by_a_fixed_address_that_only_one_of_them_lists() {
    for (lister, listed) in [("north", "south"), ("south", "north")] {
        let mut site = Site::with(&["north,shelter,North", "south,shelter,South"]);
        site.serve(listed);
        site.configure(lister, &format!("discovery = false\npeers = ['{}']", site.addresses(listed).links.unwrap()));
        site.serve(lister);
        site.write("north", "sighting 'Ana Ruiz'");
        site.write("south", "sighting 'Bo Chen'");
        until("each has the other's news", || site.finds("south", "Ana Ruiz") && site.finds("north", "Bo Chen"));
    }
}

#[test]
fn the_api_describes_itself_and_has_metrics() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.serve("desk");
    site.write("desk", "sighting 'Ana Ruiz'");
    let client =
        Client::new(&format!("http://{}", site.addresses("desk").api.unwrap()), &site.folder("desk").token().unwrap());
    let call = |method, path: &str| {
        String::from_utf8(client.call(Call { method, path: path.into(), body: vec![] }).unwrap()).unwrap()
    };
    assert!(call("GET", "/metrics").contains("\nfloodline_uncustodied_writes 1\n"));

    let text = call("GET", "/openapi.json");
    let description: serde_json::Value = serde_json::from_str(&text).unwrap();
    for reference in text.split("\"$ref\":\"#").skip(1).map(|rest| rest.split('"').next().unwrap()) {
        assert!(description.pointer(reference).is_some(), "{reference} is not described");
    }
    let schemas = &description["components"]["schemas"];
    assert_eq!(schemas["VersionView"]["properties"]["digest"]["format"], "int64");
    assert_eq!(schemas["Create"]["properties"]["kind"]["$ref"], "#/components/schemas/Kind");
    assert_eq!(schemas["Kind"]["enum"], serde_json::json!(["person", "sighting", "roster", "supply"]));
    assert!(schemas["Id"]["pattern"].is_string());
    for (path, operations) in description["paths"].as_object().unwrap() {
        for method in ["GET", "POST", "PATCH"] {
            let served = !call(method, path.replace(['{', '}'], "").as_str()).contains("no_such_route");
            assert_eq!(served, operations.get(method.to_lowercase()).is_some(), "{method} {path}");
        }
    }
}
