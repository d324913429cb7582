//! Desks in different camps, with only vehicles between them.

use floodline_api::{Create, Kind, Reading, RecordId, Reply, Request, Stage};
use floodline_client::Client;
use floodline_lab::demo::{Control, Demo, Member, Options};
use floodline_lab::{Processes, find_program};
use serde_json::{Value, json};

use crate::browser::Browser;
use crate::until;

struct Valley(Demo);

impl Valley {
    fn start() -> Self {
        let host = Processes::new(&find_program().unwrap(), &std::env::temp_dir(), false).unwrap();
        Self(Demo::start(host, Options { port: 0, speed: 3000.0, ..Options::default() }, |_| {}).unwrap())
    }

    fn device(&self, name: &str) -> Member {
        self.0.scene().devices.into_iter().find(|device| device.name == name).unwrap()
    }

    fn ask(&self, device: &str, request: Request) -> Reply {
        let device = self.device(device);
        Client::new(&device.url, &device.token).ask(&request).unwrap().result.unwrap()
    }

    /// Logs a sighting at each shelter, until one is lasting and yet another shelter has only its summary.
    /// Gives that shelter's desk, the record and its notes. Only an ask will now bring the notes there.
    fn only_a_summary(&self, name: &str) -> (String, RecordId, String) {
        let (shelter, record, notes) =
            self.only_a_summary_of(Kind::Sighting, name, |notes| json!({ "name": name, "text": notes }));
        (shelter.url, record, notes)
    }

    fn only_a_summary_of(&self, kind: Kind, name: &str, fields: impl Fn(&str) -> Value) -> (Member, RecordId, String) {
        const SHELTERS: [&str; 4] = ["weir-laptop", "millpond-laptop", "ferry-laptop", "quarry-laptop"];
        let read = |shelter: &str, record| match self.ask(shelter, Request::Read(record)) {
            Reply::Reading(reading) => reading,
            other => panic!("{other:?}"),
        };
        for round in 0..8 {
            let logged = SHELTERS.map(|writer| {
                let notes =
                    format!("Notes on {name} that travel apart from their summary, from {writer} in round {round}.");
                let fields = serde_json::from_value(fields(&notes)).unwrap();
                match self.ask(writer, Request::Create(Create { kind, about: None, fields, key: None })) {
                    Reply::Written(written) => (writer, written.record, notes),
                    other => panic!("{other:?}"),
                }
            });
            for (writer, record, notes) in logged {
                until("it is lasting, and every shelter has heard of it", || {
                    self.ask(writer, Request::Stage(record)) == Reply::Stage(Stage::Lasting)
                        && SHELTERS.iter().all(|shelter| read(shelter, record).view().is_some())
                });
                if let Some(shelter) =
                    SHELTERS.iter().find(|shelter| matches!(read(shelter, record), Reading::Partial(_)))
                {
                    return (self.device(shelter), record, notes);
                }
            }
        }
        panic!("every body reached every shelter");
    }

    fn close_roads(&self, stopped: bool) {
        for vehicle in self.0.scene().vehicles {
            self.0.control(Control::Stop { vehicle: vehicle.name, stopped });
        }
        until("the drivers have heard", || self.0.scene().vehicles.iter().all(|vehicle| vehicle.stopped == stopped));
    }
}

#[test]
fn a_family_is_told_of_a_misspelt_sighting_from_a_far_phone_that_no_longer_exists() {
    let (valley, desk, phone) = (Valley::start(), Browser::laptop(), Browser::phone());
    let (shelter, far_phone) = (valley.device("quarry-laptop").url, valley.device("weir-phone-1").url);

    desk.search(&shelter, "Katarzyna Wiśniewska");
    desk.sees("No match here yet");
    desk.press("Report someone missing");
    desk.fill(&[("Age", "58"), ("Last seen at", "Mill Lane"), ("Who is looking", "Piotr, bed 12")]);
    desk.press("File the report");
    desk.sees("Reported Katarzyna Wiśniewska missing");

    let notes = "Walked in from the ridge in a green coat, and is asking after her son Piotr.";
    phone.go(&format!("{far_phone}/sighting"));
    phone.fill(&[("Name", "Katarina Wisniewska"), ("Where are they", "Weir jetty"), ("Age", "60"), ("Notes", notes)]);
    phone.press("Alive");
    phone.press("Log the sighting");
    until("the sighting is custodied", || phone.text().contains("Safe in"));
    valley.0.control(Control::Destroy { device: "weir-phone-1".into() });
    phone.sees("lost touch with the device");

    // The valley's other reports have cards too.
    let her_card = "//article[contains(., 'Katarzyna Wiśniewska')]";
    desk.sees("Could this be the same person?");
    desk.press("Possible match for");
    desk.sees("Tell: Piotr, bed 12");
    desk.sees(notes);
    desk.press_within(her_card, "Same person");
    desk.sees("Confirmed a match");
    desk.press_within(her_card, "Weir jetty");
    desk.sees("Written on weir-phone-1");
    desk.sees(notes);
    desk.sees("Also known about this person");

    desk.go(&format!("{shelter}/waiting"));
    desk.press_within(her_card, "Mark as reunited");
    desk.sees("Safe in the valley");
    desk.search(&valley.device("millpond-laptop").url, "wisniewska katarzyna");
    desk.sees("1 person Katarzyna Wiśniewska 58 years old Reunited");
    desk.go(&format!("{shelter}/waiting"));
    until("her search has ended", || !desk.text().contains("Katarzyna Wiśniewska"));
}

#[test]
fn two_camps_disagree_and_one_tap_settles_it_but_do_not_disclose_wins_by_itself() {
    let (valley, north, south) = (Valley::start(), Browser::laptop(), Browser::phone());
    let (weir, quarry) = (valley.device("weir-laptop").url, valley.device("quarry-laptop").url);
    north.go(&format!("{weir}/sighting"));
    north.fill(&[("Name", "Thaddeus Quill"), ("Where are they", "The ford"), ("Age", "45")]);
    north.press("Alive");
    north.press("Do not disclose");
    north.press("Log the sighting");
    north.sees("Logged a sighting");
    south.go(&north.address().replace(&weir, &quarry));
    south.sees("The ford");

    valley.close_roads(true);
    for (browser, place) in [(&north, "Hill farm"), (&south, "Boat house")] {
        browser.press("Lift");
        browser.agree();
        browser.sees("Lifted");
        browser.press("Correct or update");
        browser.fill(&[("Place", place)]);
        browser.press("Save");
        browser.sees("Updated Thaddeus Quill");
    }
    north.press("Do not disclose");
    north.sees("Marked Thaddeus Quill");
    valley.close_roads(false);

    for browser in [&north, &south] {
        for words in [
            "Accounts differ: Place",
            "Hill farm (Weir) weir-laptop,",
            "Boat house (Quarry) quarry-laptop,",
            "Tell nobody",
        ] {
            browser.sees(words);
        }
    }
    south.press_within("//form[contains(., 'Hill farm')]", "Keep this one");
    for browser in [&south, &north] {
        browser.sees("Place Hill farm");
        browser.lacks("Boat house");
    }

    south.go(&format!("{quarry}/more"));
    south.press("Lock for public use");
    south.sees("Looking for someone?");
    south.search(&quarry, "Thaddeus Quill");
    south.sees("No match here yet");
}

#[test]
fn the_rest_of_a_record_comes_at_one_tap_or_unasked_for_a_standing_search() {
    let (valley, desk) = (Valley::start(), Browser::laptop());

    let (shelter, record, notes) = valley.only_a_summary("Zebedee Quill");
    desk.search(&shelter, "Zebedee Quil");
    desk.press("Keep looking for me");
    desk.sees("Leave a search standing");
    desk.press("Keep looking");
    desk.sees("POSSIBLE MATCH Zebedee Quill");
    desk.go(&format!("{shelter}/records/{record}"));
    desk.sees(&notes);

    let (shelter, record, notes) = valley.only_a_summary("Odalys Wren");
    desk.go(&format!("{shelter}/records/{record}"));
    desk.sees("Notes Not here yet");
    desk.press("Ask for the rest");
    desk.sees(&notes);
}

#[test]
fn the_pfif_feed_gives_a_person_again_when_their_text_arrives() {
    let valley = Valley::start();
    let (shelter, record, notes) =
        valley.only_a_summary_of(Kind::Sighting, "Ana", |notes| json!({ "name": "Ana", "text": notes }));
    let mut client = Client::new(&shelter.url, &shelter.token);
    let feed = |client: &Client, since: jiff::Timestamp| {
        std::io::read_to_string(client.download(&format!("/exchange/people?min_entry_date={since}")).unwrap()).unwrap()
    };
    let before = feed(&client, jiff::Timestamp::UNIX_EPOCH);
    let date = before.split("<pfif:entry_date>").nth(1).unwrap().split('<').next().unwrap();
    let since = date.parse::<jiff::Timestamp>().unwrap() + jiff::SignedDuration::from_secs(1);
    assert!(!before.contains(&notes) && !feed(&client, since).contains(&notes));
    until("the text has come", || {
        matches!(client.ask(&Request::Fetch(record)).unwrap().result, Ok(Reply::Reading(Reading::Whole(_))))
    });
    assert!(feed(&client, since).contains(&notes));
}

#[test]
fn a_shelter_with_only_summaries_says_what_its_exports_lack() {
    let valley = Valley::start();
    let get = |shelter: &Member, path: &str| {
        std::io::read_to_string(Client::new(&shelter.url, &shelter.token).download(path).unwrap()).unwrap()
    };
    let says_it_lacks = |shelter: &Member, subject: &str| {
        let file = get(shelter, &format!("/exchange/{subject}?ticket=1"));
        file.contains("export is incomplete") && get(shelter, "/exchange/exported?ticket=1").contains("is incomplete")
    };
    let (shelter, ..) =
        valley.only_a_summary_of(Kind::Sighting, "Ana", |notes| json!({ "name": "Ana", "text": notes }));
    assert!(says_it_lacks(&shelter, "people"));

    let guest = |notes: &str| json!({ "place": "Gym", "guest/1": { "name": "Ana", "notes": notes.repeat(3) } });
    let (shelter, roster, _) = valley.only_a_summary_of(Kind::Roster, "Ana", guest);
    assert!(says_it_lacks(&shelter, "rosters"));
    assert!(get(&shelter, &format!("/rosters/{roster}/print")).contains("list is incomplete"));

    let (shelter, ..) = valley.only_a_summary_of(Kind::Supply, "water", |item| json!({ "item": item, "quantity": 5 }));
    assert!(says_it_lacks(&shelter, "supplies"));
}

#[test]
fn a_row_leaves_notes_that_have_not_reached_the_importing_shelter() {
    let valley = Valley::start();
    let is_left_out = |shelter: &Member, subject: &str, file: String| {
        let report =
            Client::new(&shelter.url, &shelter.token).upload(&format!("/exchange/{subject}"), &mut file.as_bytes());
        std::io::read_to_string(report.unwrap()).unwrap().contains("notes that have not reached")
    };
    let guest = |notes: &str| json!({ "place": "Gym", "guest/1": { "name": "Ana" }, "of/1/notes": notes });
    let (shelter, roster, _) = valley.only_a_summary_of(Kind::Roster, "Ana", guest);
    assert!(is_left_out(&shelter, "rosters", format!("place,name,id,notes\nGym,Ana,{roster}.1,Deaf\n")));

    let stock = |notes: &str| json!({ "place": "Gym", "item": "Oil", "quantity": 5, "notes": notes });
    let (shelter, supply, _) = valley.only_a_summary_of(Kind::Supply, "Oil", stock);
    for (notes, is_refused) in [("Recalled", true), ("", false)] {
        let file = format!("place,item,quantity,id,notes\nGym,Oil,4,{supply},{notes}\n");
        assert_eq!(is_left_out(&shelter, "supplies", file), is_refused);
    }
}
