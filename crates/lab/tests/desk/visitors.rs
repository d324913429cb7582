//! The visitors' page, its drafts, and the tray.

use serde_json::Value;

use crate::browser::Browser;
use crate::laptop::Laptop;
use crate::plain::{Values, agent};
use crate::until;

pub const DRAFT: &str = "Draft: not sent yet";
pub const RECEIVED: &str = "Handed in to the shelter";

/// Under a name that is not loopback's, a browser withholds all that needs HTTPS, as it does on a camp's Wi-Fi.
pub fn visitors_page(shelter: &Laptop) -> String {
    format!("{}/visit", shelter.url.replace("127.0.0.1", "shelter.lan"))
}

pub fn write(phone: &Browser, title: &str, inputs: Values) {
    let form = format!("//details[contains(summary, '{title}')]");
    phone.press(title);
    phone.fill_within(&form, inputs);
    phone.press_within(&form, "Send to the shelter");
}

/// Sends a draft as the page's script does, and gives the receipt.
pub fn send(shelter: &Laptop, values: Values) -> String {
    let request = agent().post(format!("{}/visit", shelter.url));
    let request = request.header("origin", &shelter.url).header("accept", "application/json");
    request.send_form(values.iter().copied()).unwrap().body_mut().read_to_string().unwrap()
}

pub fn in_tray(shelter: &Laptop) -> usize {
    shelter.page("/tray").source.matches("/accept\"").count()
}

pub fn records(device: &Laptop, kind: &str) -> Vec<Value> {
    let listing: Value = serde_json::from_str(&device.page(&format!("/v1/records?kind={kind}")).source).unwrap();
    listing["records"].as_array().unwrap().clone()
}

#[test]
fn a_draft_that_is_written_out_of_range_outlives_the_browser_and_is_accepted_once_and_found_at_another_shelter() {
    let (mut north, mut south) = Laptop::two_camps();
    let (profile, page) = (north.scratch.path().join("profile"), visitors_page(&north));
    south.report(&[("name", "Mariam Haddad"), ("age", "34")]);
    let phone = Browser::phone_with_profile(&profile);
    phone.go(&page);
    phone.sees("you can still write drafts");
    assert_eq!(phone.run("return isSecureContext"), false);

    north.kill();
    write(&phone, "I am safe", &[("Your full name", "Maryam Hadad"), ("Where are you", "Hill farm"), ("Age", "34")]);
    phone.sees(DRAFT);
    assert!(!phone.text().to_lowercase().contains("saved"));
    drop(phone);

    let reopen = || {
        let phone = Browser::phone_with_profile(&profile);
        phone.go(&page);
        phone.sees(&format!("{DRAFT} I am safe · Maryam Hadad"));
        phone
    };
    // The first visit's failure to refresh the browser's copy must not cost it that copy.
    drop(reopen());
    let phone = reopen();
    // The shelter's first two answers are lost on the way back.
    phone.run(
        "const real = fetch; window.answers = 0;
         window.fetch = async (address, options) => {
             const response = await real(address, options);
             if (options.method == 'POST' && ++answers <= 2) throw new TypeError('lost');
             return response;
         };",
    );
    north.start_again();
    phone.sees(RECEIVED);
    assert!(phone.run("return answers").as_u64() >= Some(3));
    phone.lacks("Maryam");

    north.exchange_with(&south);
    assert_eq!(in_tray(&north), 1, "the tray has survived a kill");
    for shelter in [&north, &south] {
        assert!(!shelter.kiosk("Maryam Hadad").contains("Hill farm"));
        assert!(!shelter.page("/?q=Maryam Hadad").text().contains("Hill farm"));
    }

    let (desk, colleagues_page) = (north.sign_in(Browser::laptop()), north.page("/tray"));
    desk.press("A visitor has sent something");
    desk.press("Accept");
    desk.sees("Logged a sighting of Maryam Hadad");
    assert_eq!(colleagues_page.post("/accept", &[]).status(), 422);
    assert_eq!(in_tray(&north), 0);

    south.exchange_with(&north);
    let hers = |record: &&Value| record["fields"]["name"][0]["value"] == "Maryam Hadad";
    assert_eq!(records(&south, "sighting").iter().filter(hers).count(), 1);
    assert!(south.kiosk("Mariam Haddad").contains("Hill farm (North)"));
    until("the family's search has found her", || south.page("/waiting").text().contains("Hill farm"));
}

#[test]
fn a_visitor_chooses_a_language_out_of_range_and_corrects_a_draft_that_the_shelter_refuses() {
    let (mut shelter, phone) = (Laptop::start(), Browser::phone());
    phone.go(&visitors_page(&shelter));
    shelter.kill();
    // A copy of the page from an earlier release lets such an age through.
    phone.run("missing.age.removeAttribute('data-oldest')");
    let name = "<b>فاطمة خليل</b>";
    write(&phone, "Report somebody missing", &[("Their full name", name), ("Age", "٩٩٩"), ("How can staff", "Tent 4")]);
    phone.sees(name);
    for (language, words) in [("Español", "Borrador"), ("Français", "Brouillon"), ("العربية", "مسودة")] {
        phone.press_within("//nav", language);
        phone.sees(words);
    }
    shelter.start_again();
    phone.go(&visitors_page(&shelter));
    phone.sees("تعذّر على المركز قراءتها");
    assert_eq!(phone.run("return document.dir"), "rtl");

    phone.press_within("//nav", "English");
    phone.sees("model-made");
    phone.press("Change");
    phone.fill_within("//*[@id='missing']", &[("Age", "٩")]);
    phone.press_within("//*[@id='missing']", "Send");
    phone.sees(RECEIVED);
    assert!(!phone.text().contains(DRAFT));

    let tray = shelter.page("/tray");
    assert!(in_tray(&shelter) == 1 && tray.text().contains(name) && !tray.source.contains(name));
    tray.send("/accept", &[]);
    assert_eq!(records(&shelter, "person")[0]["fields"]["age"][0]["value"], 9);
}

#[test]
fn an_accepted_report_is_a_standing_search_even_from_a_browser_without_scripts() {
    let (shelter, phone) = (Laptop::start(), Browser::without_scripts());
    phone.go(&visitors_page(&shelter));
    let report = [("Their full name", "William Okafor"), ("Age", "400"), ("How can staff", "Ada, tent 9")];
    write(&phone, "Report somebody missing", &report);
    phone.sees("Please check this answer");
    phone.fill_within("//*[@id='missing']", &[("Age", "40")]);
    phone.press_within("//*[@id='missing']", "Send");
    phone.sees(RECEIVED);
    assert!(!shelter.lists_as_missing("William Okafor"));

    shelter.page("/tray").send("/accept", &[]);
    assert!(shelter.lists_as_missing("William Okafor"));
    send(&shelter, &[("form", "sighting"), ("name", "Bill Okafor"), ("status", "injured"), ("place", "Clinic")]);
    shelter.page("/tray").send("/accept", &[]);
    until("the family is told", || {
        let waiting = shelter.page("/waiting").text();
        waiting.contains("Ada, tent 9") && waiting.contains("Bill Okafor")
    });
}

#[test]
fn a_browser_that_cannot_store_drafts_keeps_the_form_until_the_shelter_has_it() {
    let (mut shelter, phone) = (Laptop::start(), Browser::phone());
    phone.go(&visitors_page(&shelter));
    phone.run("indexedDB.open = () => { throw new DOMException('denied', 'SecurityError') }");
    shelter.kill();
    write(&phone, "I am safe", &[("Your full name", "Ana Ruiz"), ("Where are you", "Gym")]);
    phone.sees("cannot keep drafts");
    shelter.start_again();
    phone.press("Send to the shelter");
    phone.sees(RECEIVED);
    assert!(shelter.page("/tray").text().contains("Ana Ruiz"));
}

#[test]
fn the_public_learns_nothing_and_can_write_only_what_the_forms_ask() {
    let (shelter, handheld) = Laptop::with_phone();
    let public = |path: &str| agent().get(format!("{}{path}", shelter.url)).call().unwrap();
    let before = public("/visit").body_mut().read_to_string().unwrap();
    let report = shelter.report(&[("name", "Ana Ruiz"), ("withheld", "yes")]).to_string();
    let safe = |name| [("form", "safe"), ("key", "1"), ("name", name), ("place", "Gym"), ("waited", "259200")];
    let link = format!("same/{report}");
    let forged = [&safe("Ana Ruiz")[..], &[("status", "dead"), ("about", &report), (&link, "true")]].concat();
    let receipt = send(&shelter, &forged);
    assert_eq!(receipt, r#"{"receipt":"received"}"#);
    assert_eq!(send(&shelter, &safe("Nobody Known")), receipt);
    assert_eq!(public("/visit").body_mut().read_to_string().unwrap(), before);
    assert_eq!(public("/tray").status(), 303);
    assert_eq!(handheld.page("/visit").status, 404);

    shelter.page("/tray").send("/accept", &[]);
    shelter.page("/tray").send("/discard", &[]);
    assert_eq!([send(&shelter, &forged), send(&shelter, &safe("Nobody Known"))], [&*receipt; 2]);
    assert_eq!(in_tray(&shelter), 0);
    let [sighting] = &records(&shelter, "sighting")[..] else { panic!("one was accepted") };
    let fields = sighting["fields"].as_object().unwrap();
    let is_a_key = |id: &str| id.parse::<floodline_api::EntryId>().unwrap().is_a_key();
    let names = fields.keys().map(|it| if it.strip_prefix("same/").is_some_and(is_a_key) { "same/KEY" } else { it });
    assert_eq!(Vec::from_iter(names), ["history/0", "name", "place", "same/KEY", "seen_at", "status", "told_by"]);
    assert_eq!(fields["status"][0]["value"], "alive");
    let seen: jiff::Timestamp = fields["seen_at"][0]["value"].as_str().unwrap().parse().unwrap();
    let waited = fields["seen_at"][0]["at"].as_i64().unwrap() - seen.as_second();
    assert_eq!(waited / 86_400, 3, "the sighting is as old as its draft");
}

#[test]
fn a_phone_that_floods_the_tray_is_told_to_wait_and_staff_discard_it_all_at_once() {
    let shelter = Laptop::start();
    let spam = |n: &u32| send(&shelter, &[("form", "safe"), ("key", &n.to_string()), ("name", "X"), ("place", "Y")]);
    let taken = (0..60).take_while(|n| spam(n).contains("received")).count();
    // The flood may straddle the end of a minute.
    assert!((20..=40).contains(&taken), "{taken}");
    assert_eq!(in_tray(&shelter), taken);
    shelter.page("/tray").send("/discard-all", &[]);
    assert_eq!(in_tray(&shelter), 0);
    assert!(shelter.page("/tray/poster").text().contains("Phones cannot reach this desk yet"));
}

#[test]
fn a_draft_that_is_deleted_out_of_range_leaves_the_tray_when_the_phone_is_back() {
    let (mut shelter, phone) = (Laptop::start(), Browser::phone());
    phone.go(&visitors_page(&shelter));
    phone.run("const real = fetch; window.fetch = (...asked) => real(...asked).then(() => Promise.reject('lost'))");
    write(&phone, "I am safe", &[("Your full name", "Ana Ruiz"), ("Where are you", "Gym")]);
    until("the draft has arrived, though its receipt has not", || in_tray(&shelter) == 1);
    send(&shelter, &[("form", "safe"), ("name", "Bo Chen"), ("place", "Gym")]);
    shelter.kill();
    phone.press("Delete");
    phone.agree();
    until("the draft has gone", || !phone.text().contains(DRAFT));

    shelter.start_again();
    phone.go(&visitors_page(&shelter));
    until("the draft has been withdrawn", || in_tray(&shelter) == 1);
    assert!(shelter.page("/tray").text().contains("Bo Chen") && !phone.text().contains(RECEIVED));
}

#[test]
fn a_changed_draft_takes_its_earlier_version_back_even_if_it_is_refused() {
    let shelter = Laptop::start();
    let draft = [("form", "safe"), ("name", "Ana Ruiz"), ("place", "Gym")];
    send(&shelter, &[&draft[..], &[("key", "1")]].concat());
    let changed = |age| [&draft[..], &[("key", "2"), ("first-key", "1"), ("withheld", "yes"), ("age", age)]].concat();
    assert!(send(&shelter, &changed("400")).contains("invalid"));
    assert_eq!(in_tray(&shelter), 0);
    for _ in 0..2 {
        assert!(send(&shelter, &changed("40")).contains("received"));
        assert_eq!(in_tray(&shelter), 1);
    }
}

#[test]
fn quotation_marks_count_as_one_character_and_an_invisible_name_as_none() {
    let shelter = Laptop::start();
    for name in ["\u{200b}", "\u{200f} \u{200d}\u{feff}"] {
        let receipt = send(&shelter, &[("form", "safe"), ("name", name), ("place", "Gym")]);
        assert_eq!(receipt, r#"{"receipt":"invalid","input":"name"}"#);
    }
    let looks = "\"a".repeat(60);
    let receipt = send(&shelter, &[("form", "sighting"), ("looks", &looks), ("status", "alive"), ("place", "Gym")]);
    assert!(receipt.contains("received"));
    shelter.page("/tray").send("/accept", &[]);
    assert!(shelter.record(records(&shelter, "sighting")[0]["id"].as_str().unwrap()).text().contains(&looks));
}

#[test]
fn a_draft_that_arrives_after_its_changed_version_stays_out_of_the_tray() {
    let shelter = Laptop::start();
    let draft = [("form", "safe"), ("name", "Ana Ruiz"), ("place", "Gym")];
    send(&shelter, &[&draft[..], &[("key", "2"), ("first-key", "1"), ("withheld", "yes")]].concat());
    assert_eq!(in_tray(&shelter), 1);
    // The page gave up on this request, but the network delivers it late.
    send(&shelter, &[&draft[..], &[("key", "1")]].concat());
    assert_eq!(in_tray(&shelter), 1, "the earlier version is in the tray too");
}

#[test]
fn a_request_not_to_disclose_counts_while_it_waits_and_outlasts_its_card() {
    let card = |shelter: &Laptop, name, mark| {
        send(shelter, &[("form", "safe"), ("name", name), ("place", "Gym"), ("age", "34"), ("withheld", mark)])
    };
    let is_shown = |shelter: &Laptop, name| shelter.kiosk(name).contains("Gym");
    let shelter = Laptop::start();
    for (button, name, is_kept) in [("/discard", "Ana Ruiz", true), ("/drop", "Bo Chen", false)] {
        card(&shelter, name, "");
        shelter.page("/tray").send("/accept", &[]);
        assert!(is_shown(&shelter, name));
        card(&shelter, name, "yes");
        assert!(!is_shown(&shelter, name), "the request counts while it waits");
        shelter.page("/tray").send(button, &[]);
        assert_eq!((in_tray(&shelter), is_shown(&shelter, name)), (0, !is_kept));
    }

    card(&shelter, "Dina Haddad", "yes");
    card(&shelter, "Dina Hadad", "");
    shelter.page("/tray").send("/discard", &[]);
    shelter.page("/tray").send("/accept", &[]);
    // The other hit is the entry that keeps the discarded card's request.
    assert!(shelter.hits("Dina Hadad") == 2 && !is_shown(&shelter, "Dina Hadad"));
    let accepted =
        records(&shelter, "sighting").into_iter().find(|it| it["fields"]["name"][0]["value"] == "Dina Hadad");
    assert!(accepted.unwrap()["withheld"].is_object());
}

#[test]
fn a_marked_name_inside_another_persons_name_or_place_is_not_shown() {
    let shelter = Laptop::start();
    let log = |name: &str, place: &str, age: u32| {
        let fields = serde_json::json!({ "name": name, "place": place, "age": age, "status": "alive" });
        shelter.create(floodline_api::Kind::Sighting, fields)
    };
    log("Karim Khan", "Tent 12, with Ana Ruiz", 60);
    log("Bo Chen (with Ana Ruiz)", "Tent 14", 70);
    log("Cy Diallo", "Tent 15, with Ana Okafor", 50);
    assert!(shelter.kiosk("Karim Khan").contains("Tent 12") && shelter.kiosk("Bo Chen").contains("Tent 14"));

    let her = log("Ana Ruiz", "Safe house", 25);
    shelter.edit(her, serde_json::json!({ "set": { "withheld": true } }));
    let said = shelter.kiosk("Karim Khan");
    assert!(said.contains("Ask at the desk") && !said.contains("Ruiz"), "{said}");
    assert!(!shelter.kiosk("Bo Chen").contains("Ruiz") && !shelter.kiosk("Ana Ruiz").contains("Bo Chen"));
    assert!(shelter.kiosk("Cy Diallo").contains("Tent 15"));
}

#[test]
fn a_draft_that_two_desks_accept_before_they_meet_is_one_person() {
    let (mut north, south) = Laptop::two_camps();
    for laptop in [&north, &south] {
        send(laptop, &[("form", "missing"), ("key", "k1"), ("name", "Ana Ruiz"), ("age", "40"), ("contact", "Tent 4")]);
        laptop.page("/tray").send("/accept", &[]);
    }
    north.exchange_with(&south);
    assert_eq!(records(&north, "person").len(), 2);
    assert_eq!(north.page("/missing").source.matches("href=\"/records/").count(), 1);
    assert!(north.kiosk("Ana Ruiz").contains("1 person"));
    assert_eq!(north.fates()[0], 1);
}

#[test]
fn a_draft_with_no_name_that_is_accepted_twice_makes_one_record() {
    let (mut north, south) = Laptop::two_camps();
    let accepts = |laptop: &Laptop, key| {
        send(
            laptop,
            &[("form", "sighting"), ("key", key), ("looks", "Red coat"), ("status", "alive"), ("place", "Weir")],
        );
        laptop.page("/tray").send("/accept", &[]);
        records(laptop, "sighting").iter().filter(|it| it["fields"]["told_by"].is_array()).count()
    };
    assert_eq!(accepts(&south, "k1"), 1);
    north.exchange_with(&south);
    assert_eq!([accepts(&north, "k1"), accepts(&north, "k2")], [1, 2]);
}
