//! Revoking the device that was meant, and undoing what a theft did.

use crate::site::{Site, radio, until};

impl Site {
    pub fn invite(&self, shelter: &str) -> String {
        let code = self.json(shelter, "invite")["code"].as_str().unwrap().to_owned();
        format!("join {code} --at {}", self.addresses(shelter).links.unwrap())
    }

    pub fn is_linked(&self, device: &str, other: &str) -> bool {
        self.json(device, "status")["neighbours"].as_array().unwrap().iter().any(|it| it["name"] == other)
    }

    pub fn revoked(&self, device: &str) -> Vec<String> {
        let devices = self.json(device, "devices");
        let revoked = devices.as_array().unwrap().iter().filter(|it| it["revoked"] == true);
        revoked.map(|it| it["name"].as_str().unwrap().to_owned()).collect()
    }

    fn retune(&mut self, device: &str, radio: u16) {
        self.signal(device, "TERM");
        self.tune(&[device], radio);
        self.serve(device);
    }
}

#[test]
fn a_volunteers_write_gets_out_after_its_shelter_is_stolen() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South", "truck,truck,"]);
    let (north_radio, south_radio) = (radio(), radio());
    site.tune(&["north", "ana"], north_radio);
    site.tune(&["south", "truck"], south_radio);
    for shelter in ["north", "south"] {
        site.run("", &format!("delegate {shelter}"));
        site.serve(shelter);
    }
    site.run("ana", &format!("{} --name Ana", site.invite("north")));
    site.serve("ana");
    let record = site.sighting("ana", "Bo Chen");
    until("her shelter has it", || site.has_whole("north", &record));
    site.signal("north", "KILL");

    site.run("south", "revoke north --yes");
    site.retune("ana", south_radio);
    until("she has been turned away", || site.revoked("south").contains(&"Ana".into()));
    site.shows("ana", &format!("{} --name Ana", site.invite("south")), &["Rejoined"]);
    until("the other shelter has it", || site.has_whole("south", &record));
    assert!(site.json("south", &format!("read {record}"))["fields"]["name"][0]["revoked"] != true);

    // A truck that has heard nothing hears both rulings from her, and does not hang up in between.
    site.signal("south", "KILL");
    site.serve("truck");
    until("the truck has it", || site.json("truck", "status")["entries"] != 0);
    assert_eq!(site.revoked("truck"), ["north"]);
    assert!(!site.log("truck").contains("revoked"));
}

#[test]
fn a_listed_peer_whose_name_is_gone_does_not_stop_a_volunteer_from_joining() {
    // No name server can be reached from there.
    if !crate::site::in_own_network("") {
        return;
    }
    let mut site = Site::with(&["south,shelter,South"]);
    site.run("", "delegate south");
    site.serve("south");
    let join = format!("join {} --name Ana", site.json("south", "invite")["code"].as_str().unwrap());
    site.configure("ana", "discovery = false\npeers = ['north.invalid:7351']");
    site.refuses("ana", &join, "north.invalid");
    let south = site.addresses("south").links.unwrap();
    site.configure("ana", &format!("discovery = false\npeers = ['north.invalid:7351', '{south}']"));
    site.run("ana", &join);
}

#[test]
fn revoking_a_shelter_names_its_volunteers_and_another_can_readmit_them() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South"]);
    site.tune(&["south", "ana", "bo"], radio());
    site.run("", "delegate north");
    ["north", "south"].into_iter().for_each(|shelter| site.serve(shelter));
    for (folder, name) in [("ana", "Ana"), ("bo", "Bo")] {
        site.run(folder, &format!("{} --name {name}", site.invite("north")));
        site.serve(folder);
        until("it has met the other shelter", || site.is_linked("south", name));
    }
    site.run("south", "revoke Bo --yes");
    site.shows("south", "revoke north --yes", &["cuts off", "Ana (device"]);
    site.run("south", "reinstate Ana --yes --fleet missing.key");
    site.refuses("south", "reinstate Bo --yes --fleet missing.key", "no fleet key");
    assert_eq!(site.revoked("south"), ["north", "Bo"]);
}

#[test]
fn the_fleets_key_undoes_a_stolen_shelters_rulings() {
    let mut site = Site::with(&["north,shelter,North", "phone,handheld,North", "stolen,shelter,South"]);
    site.plug_in("usb");
    site.tune(&["north", "phone"], radio());
    ["north", "stolen"].into_iter().for_each(|device| site.serve(device));
    site.run("stolen", "revoke phone --yes");
    site.run("stolen", "drive fill usb");
    site.run("north", "drive take usb");
    site.run("north", "revoke stolen --yes");
    site.run("", "fleet create Another --fleet another.key");
    site.refuses("north", "reinstate phone --yes --fleet another.key", "not this fleet's key");
    assert_eq!(site.revoked("north"), ["phone", "stolen"]);

    site.shows("north", "reinstate stolen --its-victims --yes", &["phone (device 2)"]);
    site.signal("north", "KILL");
    ["north", "phone"].into_iter().for_each(|device| site.serve(device));
    until("the phone agrees", || site.is_linked("north", "phone") && site.revoked("phone") == ["stolen"]);

    for _ in 0..2 {
        site.run("north", "revoke phone --yes");
        assert_eq!(site.revoked("north"), ["phone", "stolen"]);
        site.run("north", "reinstate phone --yes");
        assert_eq!(site.revoked("north"), ["stolen"]);
    }
}

#[test]
fn a_device_can_be_revoked_before_it_has_been_met() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South"]);
    site.run("", "delegate south");
    site.tune(&["north"], radio());
    let late = site.json("", "enrol late --camp North")[0]["device"].clone();
    site.serve("north");
    site.serve("south");
    site.configure("ana", "");
    let volunteer = site.json("ana", &format!("{} --name Ana", site.invite("south")))["device"].clone();
    for (folder, number) in [("late", late), ("ana", volunteer)] {
        site.shows("north", &format!("revoke {number} --yes"), &["check the number"]);
        site.configure(folder, &format!("discovery = false\npeers = ['{}']", site.addresses("north").links.unwrap()));
        site.serve(folder);
    }
    until("both have been turned away", || site.revoked("north") == ["late", "Ana"]);
    assert!(!site.is_linked("north", "late") && !site.is_linked("north", "Ana"));
}

#[test]
fn a_name_that_looks_like_a_number_never_revokes_another_device() {
    let mut site = Site::with(&["north,shelter,North", "001,handheld,North", "2,handheld,North", "x,handheld,North"]);
    site.serve("north");
    site.refuses("north", "revoke 003 --yes", "no device called");
    site.refuses("north", "revoke 2 --yes", "name:2 or number:2");
    site.refuses("north", "revoke 4 --yes", "name:4 or number:4");
    assert!(site.revoked("north").is_empty());
    site.run("north", "revoke name:2 --yes");
    site.run("north", "revoke number:4 --yes");
    assert_eq!(site.revoked("north"), ["2", "x"]);
}

#[test]
fn a_volunteer_cannot_pass_for_one_of_the_fleets_devices() {
    let mut site = Site::with(&["north,shelter,North", "south-desk,shelter,South"]);
    site.run("", "delegate north");
    site.enrol_late_shelter("east-desk", "East");
    site.tune(&["east-desk", "impostor"], radio());
    ["north", "east-desk"].into_iter().for_each(|shelter| site.serve(shelter));
    let join = site.invite("north");
    site.refuses("impostor", &format!("{join} --name 'South Desk'"), "has that name");

    // North has not heard of this one.
    site.run("impostor", &format!("{join} --name east-desk"));
    site.serve("impostor");
    let record = site.sighting("impostor", "Ana Ruiz");
    until("it has arrived", || site.has_whole("east-desk", &record));
    let read = site.json("east-desk", &format!("read {record}"));
    assert!(read["fields"]["name"][0]["device"].as_str().unwrap().starts_with("volunteer "), "{read}");
}

#[test]
fn what_a_stolen_handheld_overwrote_is_written_again() {
    const TEXT: &str = "Last seen by the mill, in a yellow coat, with a small brown dog on a string.";
    let mut site = Site::with(&["north,shelter,North", "phone,handheld,North"]);
    site.tune(&["north", "phone"], radio());
    ["north", "phone"].into_iter().for_each(|device| site.serve(device));
    let report = site.write("north", &format!("report 'Ana Ruiz' --place Mill --set 'text={TEXT}'"));
    let water = site.write("north", "supply create water 200");
    for record in [&report, &water] {
        until("the phone has it", || site.has_whole("phone", record));
    }
    site.run("phone", &format!("edit {report} --set name=x --set place=Quarry --set junk=1 --unset text"));
    site.run("phone", &format!("edit {report} --set name=y"));
    site.run("phone", &format!("supply hand-out {water} 150"));
    let value = |record: &str, field: &str| {
        let values = site.json("north", &format!("read {record}"))["fields"][field].clone();
        values.as_array().map_or(Vec::new(), |values| values.iter().map(|it| it["value"].to_string()).collect())
    };
    until("the harm has arrived", || value(&water, "quantity") == ["50"] && value(&report, "name") == ["\"y\""]);
    site.run("north", &format!("edit {report} --set place=School"));

    assert!(site.json("north", "revoke phone --yes --undo-since 2999-01-01T00:00:00Z")["undone"] == 0);
    site.shows("north", "revoke phone --yes --undo-since 1h", &["Undid 3 changes", "count them again", &water]);
    let fields = ["name", "place", "text", "junk"].map(|field| value(&report, field).join(" and "));
    assert_eq!(fields, ["\"Ana Ruiz\"", "\"School\"", &format!("{TEXT:?}"), ""]);
    assert!(site.finds("north", "Ana Ruiz"));
    assert!(site.json("north", "revoke phone --yes --undo-since always")["undone"] == 0);
}

#[test]
fn a_shelter_that_cannot_undo_yet_says_that_the_revocation_was_made() {
    let mut site = Site::with(&["north,shelter,North", "phone,handheld,North"]);
    site.tune(&["north", "phone"], radio());
    ["north", "phone"].into_iter().for_each(|device| site.serve(device));
    let report = site.write("north", "report 'Ana Ruiz' --place Mill");
    until("the phone has it", || site.has_whole("phone", &report));
    site.run("phone", &format!("edit {report} --set place=Quarry"));
    let place = || site.json("north", &format!("read {report}"))["fields"]["place"][0]["value"].clone();
    until("the harm has arrived", || place() == "Quarry");
    ["phone", "north"].into_iter().for_each(|device| _ = site.signal(device, "TERM"));

    // The shelter goes back to a backup that lacks a write of this session's.
    let [store, backup] = ["devices/north/store.db", "backup.db"].map(|file| site.path(file));
    std::fs::copy(&store, &backup).unwrap();
    site.serve("north");
    site.sighting("north", "Bo Chen");
    site.signal("north", "TERM");
    std::fs::copy(&backup, &store).unwrap();
    site.serve("north");
    let said = site.attempt("north", "revoke phone --yes --undo-since always --json").unwrap_err();
    assert!(said.contains("has been revoked") && said.contains("catching_up"), "{said}");
    assert_eq!(site.revoked("north"), ["phone"]);
}

#[test]
fn a_revoked_devices_amounts_and_removals_are_flagged() {
    let mut site = Site::with(&["north,shelter,North", "phone,handheld,North"]);
    site.tune(&["north", "phone"], radio());
    ["north", "phone"].into_iter().for_each(|device| site.serve(device));
    let [report, rice, oil] = ["report 'Ana Ruiz' --contact Tent", "supply create rice 100", "supply create oil 100"]
        .map(|line| site.write("north", line));
    until("the phone has them", || [&report, &rice].iter().all(|record| site.has_whole("phone", record)));
    site.run("phone", &format!("edit {report} --unset contact"));
    site.run("phone", &format!("supply hand-out {rice} 100"));
    site.run("north", &format!("supply hand-out {oil} 1"));
    let read = |record: &str| site.json("north", &format!("read {record}"));
    until("both have arrived", || read(&rice)["fields"]["quantity"][0]["value"] == 0);
    site.run("north", "revoke phone --yes");
    assert_eq!([&report, &rice, &oil].map(|record| read(record)["revoked"] == true), [true, true, false]);
    site.shows("north", &format!("read {rice}"), &["since been revoked"]);
}

#[test]
fn a_camps_copies_do_not_all_depend_on_one_shelters_volunteers() {
    let mut site = Site::with(&["north,shelter,North", "phone,handheld,North"]);
    site.run("", "delegate north");
    site.tune(&["north", "phone", "ana", "bo"], radio());
    site.serve("north");
    for volunteer in ["ana", "bo"] {
        site.run(volunteer, &format!("{} --name {volunteer}", site.invite("north")));
        site.serve(volunteer);
    }
    let record = site.sighting("ana", "Ife Okafor");
    site.run("ana", &format!("stage {record} --until custodied"));
    site.serve("phone");
    until("the coordinator's phone keeps copies too", || site.json("phone", "status")["duty"] == "keeper");
}

#[test]
fn undoing_a_shelters_edits_leaves_its_volunteers_alone() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South"]);
    site.tune(&["south", "ana"], radio());
    site.run("", "delegate north");
    ["north", "south"].into_iter().for_each(|shelter| site.serve(shelter));
    site.run("ana", &format!("{} --name Ana", site.invite("north")));
    site.serve("ana");
    let roster = site.write("ana", "roster create Hall");
    site.run("ana", &format!("roster check-in {roster} 'Bo Chen'"));
    until("the check-in has arrived", || site.run("south", &format!("read {roster}")).contains("Bo Chen"));
    assert!(site.json("south", "revoke north --yes --undo-since always")["undone"] == 0);
    site.shows("south", &format!("read {roster}"), &["Bo Chen"]);
}

#[test]
fn a_handhelds_verdict_stays_a_handhelds_when_it_is_put_back() {
    let mut site = Site::with(&["north,shelter,North", "honest,handheld,North", "stolen,handheld,North"]);
    site.tune(&["north", "honest", "stolen"], radio());
    ["north", "honest", "stolen"].into_iter().for_each(|device| site.serve(device));
    let report = site.write("north", "report 'Ana Ruiz'");
    let verdict = |device| site.json(device, &format!("read {report}"))["fields"]["same/9-00000001-1"].clone();
    for (phone, value) in [("honest", false), ("stolen", true)] {
        until("the phone is up to date", || site.has_whole(phone, &report) && verdict(phone) == verdict("north"));
        site.run(phone, &format!("edit {report} --set same/9-00000001-1:={value}"));
        until("the shelter has it", || verdict("north")[0]["value"] == value);
    }
    site.run("north", "revoke stolen --yes --undo-since always");
    assert_eq!(verdict("north")[0]["value"], false);
    assert!(verdict("north")[0]["by_shelter"] != true, "it now counts as a shelter's");

    until("the phone is up to date", || verdict("honest") == verdict("north"));
    site.run("honest", &format!("edit {report} --unset restored/same/9-00000001-1"));
    let stamp = || site.json("north", &format!("read {report}"))["fields"]["restored/same/9-00000001-1"].clone();
    until("the stamp has gone", || stamp().is_null());
    assert!(verdict("north")[0]["by_shelter"] != true, "without its stamp it counts as a shelter's");
}

#[test]
fn two_stolen_handhelds_are_undone_in_either_order() {
    for order in [["first", "second", "first"], ["second", "first", "second"]] {
        let mut site = Site::with(&["north,shelter,North", "first,handheld,North", "second,handheld,North"]);
        site.tune(&["north", "first", "second"], radio());
        ["north", "first", "second"].into_iter().for_each(|device| site.serve(device));
        let report = site.write("north", "report 'Ana Ruiz' --contact Tent");
        let fields = |device| site.json(device, &format!("read {report}"))["fields"].clone();
        let long = "x".repeat(90);
        for (phone, status, rest) in [
            ("first", "dead", format!("--unset contact --set {long}=a")),
            ("second", "injured", format!("--set contact=x --set {long}=b")),
            ("second", "alive", "--set contact=y".into()),
        ] {
            until("the phone is up to date", || site.has_whole(phone, &report) && fields(phone) == fields("north"));
            site.run(phone, &format!("edit {report} --set status={status} {rest}"));
            until("the shelter has it", || fields("north")["status"][0]["value"] == status);
        }
        for (step, phone) in order.into_iter().enumerate() {
            let said = site.run("north", &format!("revoke {phone} --yes --undo-since always"));
            let is_left = phone == "second" && step < 2;
            assert_eq!(said.contains("by hand") && said.contains(&long), is_left, "{said}");
            assert!(fields("north")[&long][0]["by_shelter"] != true);
            let status = fields("north")["status"][0].clone();
            assert!(status["value"] == "missing" || status["by_shelter"] != true, "{status}");
        }
        assert!(fields("north")[&long].is_null());
        for (field, value) in [("status", "missing"), ("contact", "Tent")] {
            let values = fields("north")[field].clone();
            assert!(values[0]["value"] == value && values[0]["revoked"] != true && values[1].is_null(), "{values}");
        }
    }
}

#[test]
fn a_volunteer_is_told_of_being_cut_off() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South"]);
    site.tune(&["south", "ana"], radio());
    site.run("", "delegate north");
    ["north", "south"].into_iter().for_each(|shelter| site.serve(shelter));
    site.run("ana", &format!("{} --name Ana", site.invite("north")));
    site.signal("north", "KILL");
    site.run("south", "revoke north --yes");
    site.serve("ana");
    until("she has been turned away", || site.revoked("south").contains(&"Ana".into()));
    until("her status says so", || site.run("ana", "status").contains("revoked"));
    site.run("south", "reinstate Ana --yes");
    until("her status no longer says so", || !site.run("ana", "status").contains("revoked"));
}

#[test]
fn a_value_that_is_too_long_to_put_back_does_not_hold_up_the_rest() {
    let mut site = Site::with(&["north,shelter,North", "stolen,handheld,North"]);
    site.tune(&["north", "stolen"], radio());
    ["north", "stolen"].into_iter().for_each(|device| site.serve(device));
    let (long, report) = (site.write("north", "report 'Bo Chen'"), site.write("north", "report 'Ana Ruiz'"));
    let rice = site.write("north", "supply create rice 100");
    site.run("north", &format!("edit {long} --set text={}", "x".repeat(65_520)));
    let value =
        |record: &str, field: &str| site.json("north", &format!("read {record}"))["fields"][field][0]["value"].clone();
    for (record, field, new) in [(&long, "text", "gone"), (&report, "status", "dead"), (&rice, "quantity", "none")] {
        until("the phone has it", || site.has_whole("stolen", record));
        site.run("stolen", &format!("edit {record} --set {field}={new}"));
        until("the shelter has it", || value(record, field) == new);
    }
    let said = site.json("north", "revoke stolen --yes --undo-since always");
    assert_eq!(said["by_hand"], serde_json::json!([[long, "text"]]));
    assert!(value(&report, "status") == "missing" && value(&rice, "quantity") == 100);
}

#[test]
fn a_revocation_at_a_restored_shelter_is_not_voided_by_an_annulment_that_it_has_forgotten() {
    let mut site = Site::with(&["north,shelter,North", "phone,handheld,North"]);
    site.plug_in("usb");
    site.serve("north");
    site.run("north", "revoke phone --yes");
    site.run("north", "reinstate phone --yes");
    site.run("north", "drive fill usb");
    site.empty("north");
    site.run("north", "revoke phone --yes");
    site.run("north", "drive take usb");
    assert_eq!(site.revoked("north"), ["phone"]);
}

#[test]
fn revoking_a_shelter_names_the_volunteers_that_only_it_had_readmitted() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South", "east,shelter,East"]);
    site.plug_in("usb");
    site.tune(&["south", "ana"], radio());
    site.run("", "delegate north");
    ["north", "south", "east"].into_iter().for_each(|shelter| site.serve(shelter));
    site.run("ana", &format!("{} --name Ana", site.invite("north")));
    site.serve("ana");
    until("she has met the other shelter", || site.is_linked("south", "Ana"));
    site.run("south", "revoke north --yes");
    site.run("south", "reinstate Ana --yes");
    site.run("south", "drive fill usb");
    site.run("east", "drive take usb");
    assert_eq!(site.json("east", "revoke north --yes")["cut_off"], serde_json::json!([]));
    site.shows("east", "revoke south --yes", &["cuts off", "Ana (device"]);
}

#[test]
fn a_value_that_a_stolen_shelter_changed_and_then_hid_is_put_back_and_its_order_is_named() {
    let mut site = Site::with(&["north,shelter,North", "south,shelter,South"]);
    site.tune(&["north", "south"], radio());
    ["north", "south"].into_iter().for_each(|shelter| site.serve(shelter));
    let report = site.write("north", "report 'Ana Ruiz' --place Mill --contact Bo");
    until("the report arrives", || site.finds("south", "Ana Ruiz"));
    site.run("south", &format!("edit {report} --set status=dead"));
    let status = |site: &Site| site.json("north", &format!("read {report}"))["fields"]["status"][0]["value"].clone();
    until("the edit arrives", || status(&site) == "dead");
    let erasure = site.json("south", &format!("erase {report} --yes"))["id"].as_str().unwrap().to_owned();
    until("the order arrives", || !site.finds("north", "Ana Ruiz"));
    site.signal("south", "KILL");

    site.shows("north", "revoke south --yes --undo-since always", &["Undid 1 change", &erasure]);
    site.run("north", &format!("erasures undo {erasure} --yes"));
    assert_eq!(status(&site), "missing");
}
