//! A protected name, planted in every field that a client can write, and sought by every route with every role and scope.

use std::collections::BTreeSet;

use floodline_client::Client;
use serde_json::{Value, json};

use crate::access_log::events;
use crate::roles::{Staff, every_route, may};
use crate::scopes::{allowed, token};
use crate::site::{Site, until};

const NAME: &str = "Zenobia Quill";
/// Short enough to travel with a summary.
const PLANTED: &str = "12 with:Zenobia Quill";
/// The fields that the desk reads, and one that it does not. Each is planted as text, and then as a list that holds text.
const OF_A_PERSON: &str = "name alias/1 age sex status place camp looks relatives description text contact seen_at \
    source_date expires unaccompanied told_by message/1 withheld/as follows pfif/seen pfif/born colour";
const OF_A_ROSTER: &str = "place camp notes colour of/1/notes of/1/notes/diet of/1/message/1 of/1/left-as";
const OF_A_GUEST: &str = "name age sex bed colour";
const OF_A_SUPPLY: &str = "item quantity unit place camp notes notes/donor colour";
/// What an import keeps of a PFIF person or note, and an export gives back.
const OF_A_PFIF_PERSON: &str = "author_name author_email author_phone source_name source_url given_name family_name \
    alternate_names description sex date_of_birth age home_street home_neighborhood home_city home_state photo_url profile_urls";
const OF_A_PFIF_NOTE: &str = "author_name author_email author_phone email_of_found_person phone_of_found_person \
    last_known_location text photo_url";

fn create(site: &Site, kind: &str, about: Option<&str>, fields: Value) -> String {
    let written: Value =
        site.api("desk").post("/v1/records", &json!({ "kind": kind, "about": about, "fields": fields })).unwrap();
    written["record"].as_str().unwrap().into()
}

/// Each planting has a record and a person of its own, so that hiding one cannot hide another.
#[derive(Default)]
struct Plantings {
    entries: Vec<String>,
    names: Vec<String>,
}

impl Plantings {
    fn next_name(&mut self) -> String {
        let given =
            "Omar Ingrid Pedro Yusuf Helga Kwame Lucia Tariq Bjorn Chipo Dmitri Farah Gustav Wanjiru Mehmet Noriko";
        let family =
            "Haddad Lindqvist Almeida Okafor Brandt Mensah Castillo Petrov Nakamura Dubois Kowalski Tembo Walsh Singh";
        let ([given, family], nth) = ([given, family].map(|it| Vec::from_iter(it.split(' '))), self.names.len());
        self.names.push(format!("{} {}", given[nth % given.len()], family[nth / given.len()]));
        self.names[nth].clone()
    }

    fn plant_by_the_api(&mut self, site: &Site, value: &Value) {
        let with = |mut fields: Value, field: &str| {
            fields[field] =
                if field == "name" && value.is_string() { json!(format!("Li Wei {PLANTED}")) } else { value.clone() };
            fields
        };
        for field in OF_A_PERSON.split(' ') {
            let person = |name, status| json!({ "name": name, "age": 40, "status": status, "place": "Mill" });
            self.entries.push(create(site, "person", None, with(person(String::new(), "missing"), field)));
            let name = self.next_name();
            self.entries.push(create(site, "sighting", None, with(person(name, "alive"), field)));
            let name = self.next_name();
            let report = create(site, "person", None, person(name.clone(), "missing"));
            self.entries.push(create(site, "sighting", Some(&report), with(person(name, "alive"), field)));
        }
        let of_rosters = OF_A_ROSTER.split(' ').map(|field| (field, false));
        for (field, is_the_guests) in of_rosters.chain(OF_A_GUEST.split(' ').map(|field| (field, true))) {
            let guest = json!({ "name": self.next_name(), "age": 40 });
            let roster = |guest| json!({ "place": "Gym", "guest/1": guest });
            let fields = if is_the_guests { roster(with(guest, field)) } else { with(roster(guest), field) };
            let roster = create(site, "roster", None, fields);
            let name = self.names.last().unwrap();
            let report = json!({ "name": name, "status": "missing", format!("same/{roster}.1"): true });
            self.entries.extend([format!("{roster}.1"), roster, create(site, "person", None, report)]);
        }
        for field in OF_A_SUPPLY.split(' ') {
            let supply = json!({ "item": "Cots", "quantity": 2, "place": "Depot" });
            self.entries.push(create(site, "supply", None, with(supply, field)));
        }
    }

    fn plant_by_an_import(&mut self, site: &Site) {
        let tag = |field: &str, text: &str| format!("<{field}>{text}</{field}>");
        let fields =
            OF_A_PFIF_PERSON.split(' ').map(|it| (it, false)).chain(OF_A_PFIF_NOTE.split(' ').map(|it| (it, true)));
        let mut people = String::new();
        for (nth, (field, is_the_notes)) in fields.enumerate() {
            let planted =
                |is_here: bool| if is_here { tag(field, &format!("Li Wei {PLANTED}")) } else { String::new() };
            let dated = tag("source_date", "2020-01-01T00:00:00Z");
            let note = tag("note_record_id", &format!("other.test/n{nth}")) + &dated + &planted(is_the_notes);
            let person = tag("person_record_id", &format!("other.test/{nth}")) + &tag("full_name", &self.next_name());
            people += &tag("person", &(person + &dated + &planted(!is_the_notes) + &tag("note", &note)));
        }
        std::fs::write(site.path("people.xml"), tag("pfif", &people)).unwrap();
        site.run("desk", "import people people.xml --clear");
    }
}

/// Every request that a route can be made into with these ids and names. A form has all that any of a volunteer's needs.
fn requests(route: &str, entries: &[String], names: &[String]) -> Vec<(String, String)> {
    let form = "name=Ife+Okoro&age=7&status=alive&place=Depot&item=Cots&quantity=1&amount=9&way=out";
    let (method, path) = route.split_once(' ').unwrap();
    let mut paths = match path.split_once('{').and_then(|(before, rest)| Some((before, rest.split_once('}')?))) {
        Some((before, ("subject", _))) => {
            let subjects = ["people", "rosters", "supplies", "people?min_entry_date=2000-01-01T00:00:00Z"];
            subjects.map(|subject| format!("{before}{subject}")).into()
        }
        Some((before, (_, after))) => Vec::from_iter(entries.iter().map(|id| format!("{before}{id}{after}"))),
        None => vec![path.into()],
    };
    if method == "GET" && ["/", "/sighting", "/describe"].contains(&path) {
        paths.extend(entries.iter().map(|id| format!("{path}?about={id}&link={id}")));
    }
    if route == "GET /" {
        paths.extend(names.iter().map(|name| format!("/?q={}", name.replace(' ', "+"))));
    }
    let forms = match route {
        "POST /sighting" => Vec::from_iter(entries.iter().map(|id| format!("{form}&about={id}"))),
        _ => vec![form.into()],
    };
    paths.iter().flat_map(|path| forms.iter().map(move |form| (format!("{method} {path}"), form.clone()))).collect()
}

/// The words before her name, in each answer that has it. Requests that are made together share their syncs.
fn naming_her(staff: &Staff, requests: &[(String, String)]) -> Vec<String> {
    let words_before = |(request, form): &(String, String)| {
        let mut reply = String::new();
        until("the desk is not busy", || {
            reply = staff.ask(request, form).to_lowercase();
            !reply.starts_with("http/1.1 503")
        });
        reply.find("zenobia").map(|at| reply[reply.floor_char_boundary(at.saturating_sub(80))..at].to_owned())
    };
    std::thread::scope(|scope| {
        let shares = requests.chunks(requests.len().div_ceil(4));
        let threads =
            Vec::from_iter(shares.map(|it| scope.spawn(move || Vec::from_iter(it.iter().filter_map(words_before)))));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn a_protected_name_in_any_field_reaches_no_volunteer_no_file_no_paper_and_nobody_outside() {
    let (site, mut planted) = (Site::staffed(&[]), Plantings::default());
    let hers = create(&site, "person", None, json!({ "name": NAME, "status": "missing" }));
    planted.plant_by_the_api(&site, &json!(PLANTED));
    planted.plant_by_the_api(&site, &json!([PLANTED]));
    planted.plant_by_an_import(&site);
    planted.entries.push(hers.clone());
    let Plantings { entries, mut names } = planted;
    names.push("Li Wei".into());

    let [volunteer, caseworker, admin] = ["volunteer", "caseworker", "admin"].map(|name| site.sign_in("desk", name));
    let scopes = ["metrics", "search", "export", "read", "write", "volunteer"];
    let tokens = scopes.map(|scope| token(&site, "desk", scope));
    let programs = tokens.each_ref().map(|token| Staff::with_token(&site, Some(token)));
    let public = Staff::with_token(&site, None);
    let readers = [("public", &public), ("volunteer", &volunteer), ("caseworker", &caseworker), ("admin", &admin)];
    let readers = Vec::from_iter(readers.into_iter().chain(scopes.into_iter().zip(&programs)));
    let outside = Client::new(&format!("http://{}", site.addresses("desk").api.unwrap()), &tokens[1]);

    // Whoever may see everybody is held only to what they make for others.
    let is_screened = |reader: &str, route: &str| {
        let is_for_others =
            route.ends_with("/print") && !route.contains("{watch}") || route == "GET /exchange/{subject}";
        match reader {
            "metrics" | "search" | "export" => allowed(reader).contains(route),
            "read" | "write" => allowed(reader).contains(route) && is_for_others,
            "public" | "volunteer" => may(reader, route),
            _ => is_for_others,
        }
    };
    let routes_that_name_her = |method: &str, readers: &[(&str, &Staff)]| {
        let mut routes = BTreeSet::new();
        for route in every_route().iter().filter(|route| route.starts_with(method) && *route != "POST /sign-out") {
            for (reader, staff) in readers.iter().filter(|(reader, _)| is_screened(reader, route)) {
                // The kiosk's ration is too small for every name, and the search from outside shares its answers.
                let names = if *reader == "public" { &names[..20] } else { &names[..] };
                let found = naming_her(staff, &requests(route, &entries, names));
                routes.extend(found.into_iter().map(|words| (route.clone(), format!("{reader}: {words}"))));
            }
        }
        for name in &names {
            let answer = outside.post::<Value>("/public/search", &json!({ "name": name })).unwrap().to_string();
            routes.extend(answer.contains("Zenobia").then(|| ("POST /public/search".into(), answer)));
        }
        routes
    };

    let unmarked = BTreeSet::from_iter(routes_that_name_her("GET", &readers[1..3]).into_iter().map(|(route, _)| route));
    let outlets = "GET /, GET /records/{entry}, GET /rosters, GET /rosters/{roster}, GET /rosters/{roster}/print, GET /supplies, \
        GET /sighting, GET /missing/print, GET /waiting/{watch}/print, GET /exchange/{subject}, POST /public/search";
    assert!(outlets.split(", ").all(|route| unmarked.contains(route)), "the walk reaches only {unmarked:?}");

    caseworker.send(&format!("/records/{hers}/withhold"), "withheld=yes&key=1");
    assert_eq!(routes_that_name_her("GET", &readers), BTreeSet::new());
    let people = caseworker.page("/exchange/people");
    assert!(people.contains("A line has been left out") && people.matches("<pfif:full_name>").count() > 100);
    assert_eq!(routes_that_name_her("POST", &readers[..4]), BTreeSet::new());
}

#[test]
fn a_partner_loses_a_line_that_names_somebody_once_she_is_marked_and_gets_it_back_when_that_is_lifted() {
    let [site, mut partner] = [Site::staffed(&[]), Site::with(&["desk,shelter,South"])];
    partner.serve("desk");
    let hers = create(&site, "person", None, json!({ "name": NAME, "status": "missing" }));
    let description = format!("Has a red coat.\nStays with {NAME}.");
    create(&site, "person", None, json!({ "name": "Bo Chen", "status": "missing", "description": description }));
    for is_marked in [false, true, false] {
        let edit = floodline_api::Edit { set: [("withheld".into(), is_marked.into())].into(), ..Default::default() };
        site.api("desk").ask(&floodline_api::Request::Edit(hers.parse().unwrap(), edit)).unwrap().result.unwrap();
        std::fs::write(partner.path("people.xml"), site.run("desk", "export people")).unwrap();
        partner.run("desk", "import people people.xml --clear");
        let passed_on = partner.run("desk", "export people");
        assert!(passed_on.contains("red coat") && passed_on.contains("Stays with") != is_marked, "{passed_on}");
    }
}

#[test]
fn every_route_that_names_a_protected_person_to_staff_logs_it() {
    let site = Site::staffed(&[]);
    let report = json!({ "name": NAME, "age": 40, "status": "missing", "withheld": true, "looks": ["red coat"] });
    let sighting = json!({ "name": NAME, "age": 40, "status": "alive", "place": "Loft" });
    let roster =
        create(&site, "roster", None, json!({ "place": "Gym", "guest/1": { "name": NAME, "age": 40, "bed": "B-17" } }));
    let entries = [
        create(&site, "person", None, report),
        create(&site, "sighting", None, sighting),
        format!("{roster}.1"),
        roster,
    ];
    let erased = create(&site, "sighting", None, json!({ "name": NAME, "age": 80, "withheld": true }));
    site.run("desk", &format!("erase {erased} --yes"));
    let admin = site.sign_in("desk", "admin");
    until("her family has news", || admin.page("/more").contains(NAME));

    // The API's routes are logged as such, whatever they give.
    let routes = every_route().into_iter().filter(|route| route.starts_with("GET") && !route.contains(" /v1/"));
    let mut all = Vec::from_iter(routes.flat_map(|route| requests(&route, &entries, &[NAME.into()])));
    all.push(("POST /exchange/rosters?dry_run=true".into(), format!("place,name,age,bed\nGym,{NAME},40,1\n")));
    all.push(("POST /sighting".into(), format!("about={}&name=Bo+Chen&status=alive&place=Pier", entries[1])));
    all.push(("POST /sighting".into(), format!("about={}&age=many", entries[1])));
    // The first walk has an alert of her on every page, which would hide any other page's failure to log.
    for (walk, requests) in [&[("GET /more".into(), String::new())][..], &all].into_iter().enumerate() {
        let mut readers = Vec::new();
        for (nth, (request, form)) in
            requests.iter().enumerate().filter(|it| admin.ask(&it.1.0, &it.1.1).contains(NAME))
        {
            let name = format!("reader-{walk}-{nth}");
            let token = site.run("desk", &format!("token create {name} --scope admin"));
            Staff::with_token(&site, Some(token.trim())).ask(request, form);
            readers.push((format!("Token {name} saw_protected"), request));
        }
        let logged = events(&site, "desk");
        assert!(readers.len() > 15 * walk, "{readers:?}");
        readers.retain(|(event, _)| !logged.iter().any(|it| it.starts_with(event)));
        assert!(readers.is_empty(), "{readers:?}");
        admin.send(&format!("/waiting/{}/stop", entries[0]), "");
        until("the alert has gone", || !admin.page("/more").contains(NAME));
    }
}

#[test]
fn a_form_writes_only_to_a_record_of_its_kind_and_only_a_roster_has_guests() {
    let site = Site::staffed(&[]);
    let volunteer = site.sign_in("desk", "volunteer");
    let hers = json!({ "name": NAME, "age": 40, "status": "alive", "place": "Loft", "withheld": true });
    let hers = create(&site, "sighting", None, hers);
    let supply = create(&site, "supply", None, json!({ "item": "Cots", "quantity": 2, "place": "Depot" }));
    let roster = create(&site, "roster", None, json!({ "place": "Gym" }));
    let versions = || [&hers, &supply, &roster].map(|id| site.json("desk", &format!("read {id}"))["version"].clone());
    let (before, form) = (versions(), "name=Carl+Weber&age=40&status=alive&place=Pier&amount=1&way=in");
    assert!(!before[0].is_null());
    let paths = [&hers, &supply].map(|id| [format!("/rosters/{id}"), format!("/records/{id}.1/check-out")]).concat();
    let paths = paths.into_iter().chain([&hers, &roster].map(|id| format!("/supplies/{id}"))).map(|path| (path, ""));
    for (path, about) in paths.chain([&supply, &roster].map(|id| ("/sighting".into(), id.as_str()))) {
        let reply = volunteer.ask(&format!("POST {path}"), &format!("{form}&about={about}"));
        assert!(reply.starts_with("HTTP/1.1 404"), "{path} {about}: {reply}");
    }
    assert_eq!(versions(), before);

    // The key of a check-in does not let another form correct the roster.
    volunteer.send(&format!("/rosters/{roster}"), "name=Bo+Chen&key=7");
    let checked_in = versions();
    volunteer.send("/supplies", "place=Gym+Hall&item=Soap&quantity=1&key=7&answer=correction");
    assert_eq!(versions(), checked_in);

    // A program, or a device that could not read the record, can still write a guest there.
    let edit = json!({ "set": { "guest/1": { "name": "Carl Weber", "age": 40 } } });
    let edit = floodline_api::Request::Edit(hers.parse().unwrap(), serde_json::from_value(edit).unwrap());
    site.api("desk").ask(&edit).unwrap().result.unwrap();
    for reader in [&volunteer, &Staff::with_token(&site, None)] {
        assert!(!reader.page("/?q=Carl+Weber").contains("Loft"));
    }
    assert!(!volunteer.page(&format!("/records/{hers}.1")).contains("Loft"));
}

#[test]
fn a_visitors_card_covers_the_same_people_while_it_waits_and_after_it_is_accepted_or_discarded() {
    let site = Site::staffed(&[]);
    let (caseworker, public) = (site.sign_in("desk", "caseworker"), Staff::with_token(&site, None));
    let guests = [
        ("accept", "Rosa Mendes", "Rosa Mendes", "f", true),
        ("discard", "Helen Brandt", "Helen Brandt", "f", true),
        ("discard", "Khadija Osman", "خديجة عثمان", "f", true),
        ("discard", "Katherine Walsh", "K. Walsh", "f", true),
        ("accept", "Robin Clarke", "Robin Clarke", "m", false),
        ("discard", "Alex Moreno", "Alex Moreno", "m", false),
    ];
    for (button, name, typed, sex, is_covered) in guests {
        create(&site, "roster", None, json!({ "place": "Barn", "guest/1": { "name": name, "age": 60, "sex": sex } }));
        let is_hidden = || !public.page(&format!("/?q={}", name.replace(' ', "+"))).contains("Barn");
        assert!(!is_hidden());
        public.ask("POST /visit", &format!("form=safe&name={typed}&place=Church&age=30&sex=f&withheld=yes"));
        assert_eq!(is_hidden(), is_covered, "{name}, while the card waits");
        let tray = caseworker.page("/tray");
        let ticket = tray.split_once("data-card=\"").unwrap().1.split_once('"').unwrap().0;
        caseworker.send(&format!("/tray/{ticket}/{button}"), "");
        assert_eq!(is_hidden(), is_covered, "{name}, after {button}");
    }
}
