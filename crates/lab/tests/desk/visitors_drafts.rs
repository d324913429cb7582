//! What the visitors' page does with a draft when answers, laptops and pages are lost.

use crate::browser::Browser;
use crate::laptop::Laptop;
use crate::plain::Values;
use crate::until;
use crate::visitors::{DRAFT, RECEIVED, in_tray, records, send, visitors_page, write};

const ANA: Values = &[("Your full name", "Ana Ruiz"), ("Where are you", "Gym"), ("Age", "34")];
const SAFE: &str = "//*[@id='safe']";
const MARK: &str = "Keep me off public screens";
/// WebDriver's code for the key.
pub const ENTER: &str = "\u{e007}";

fn open() -> (Laptop, Browser) {
    let (shelter, phone) = (Laptop::start(), Browser::phone());
    reopen(&phone, &shelter);
    (shelter, phone)
}

fn reopen(phone: &Browser, shelter: &Laptop) {
    phone.go(&visitors_page(shelter));
    phone.sees("you can still write drafts");
}

/// Until the page is next opened.
fn go_out_of_range(phone: &Browser) {
    phone.run("window.fetch = () => Promise.reject('out of range')");
}

/// Ana's draft reaches the tray, and the phone goes out of range before it hears so.
fn send_and_lose_the_answer(phone: &Browser, shelter: &Laptop) {
    phone.run(
        "const real = fetch;
         window.fetch = (to, how) => real(to, how).then((answer) => (how.method == 'POST' ? Promise.reject() : answer))",
    );
    write(phone, "I am safe", ANA);
    until("the draft has arrived", || in_tray(shelter) == 1);
    go_out_of_range(phone);
}

fn press_change(phone: &Browser) {
    phone.press("Change");
    phone.sees("You are changing it below");
}

/// All that the page keeps in the browser's storage.
fn stored(phone: &Browser) -> String {
    let read = "return new Promise((give) => indexedDB.open('floodline-visit').onsuccess = ({ target: { result } }) => {
        result.transaction('items').objectStore('items').getAll().onsuccess = (all) => give(JSON.stringify(all.target.result));
        result.close();
    })";
    phone.run(read).as_str().unwrap().into()
}

fn has_only_a_marked_draft(shelter: &Laptop) -> bool {
    in_tray(shelter) == 1 && shelter.page("/tray").text().contains("Do not disclose")
}

pub fn wipe(laptop: &mut Laptop) {
    laptop.kill();
    let files = std::fs::read_dir(laptop.folder()).unwrap().map(Result::unwrap);
    for file in files.filter(|file| file.file_name().as_encoded_bytes().starts_with(b"store")) {
        std::fs::remove_file(file.path()).unwrap();
    }
    laptop.start_again();
}

#[test]
fn a_phone_hands_its_report_in_again_until_staff_have_dealt_with_it() {
    let (mut shelter, phone) = open();
    write(&phone, "I am safe", ANA);
    phone.sees(RECEIVED);
    wipe(&mut shelter);
    reopen(&phone, &shelter);
    until("the report is back", || in_tray(&shelter) == 1);
    phone.sees(RECEIVED);
    shelter.page("/tray").send("/discard", &[]);
    reopen(&phone, &shelter);
    until("the phone has dropped its copy", || !stored(&phone).contains("Ana"));
    phone.sees(RECEIVED);
    assert_eq!(in_tray(&shelter), 0);
}

#[test]
fn an_unfinished_change_keeps_its_mark_and_takes_the_unmarked_version_back() {
    let (shelter, phone) = open();
    send_and_lose_the_answer(&phone, &shelter);
    press_change(&phone);
    phone.press(MARK);
    phone.press("I am safe");
    phone.sees("It is not finished");
    reopen(&phone, &shelter);
    until("the unmarked version has gone", || in_tray(&shelter) == 0);
    phone.press_within(SAFE, "Send");
    phone.sees(RECEIVED);
    assert!(has_only_a_marked_draft(&shelter));
}

#[test]
fn enter_sends_nothing_and_a_reload_keeps_what_was_typed_and_ticked() {
    let (shelter, phone) = open();
    phone.press("I am safe");
    phone.sees("If you give no age");
    phone.fill_within(SAFE, &[ANA[0], ANA[1], ("Age", &format!("34{ENTER}"))]);
    phone.press(MARK);
    until("the mark is stored", || stored(&phone).contains("\"yes\""));
    reopen(&phone, &shelter);
    until("the words are back", || phone.typed("name") == "Ana Ruiz");
    assert_eq!(in_tray(&shelter), 0);
    phone.press_within(SAFE, "Send");
    phone.sees(RECEIVED);
    assert!(has_only_a_marked_draft(&shelter));
}

#[test]
fn pages_that_ask_after_their_drafts_do_not_hold_up_a_new_one_from_the_same_address() {
    let shelter = Laptop::start();
    (0..200).for_each(|_| _ = send(&shelter, &[("ask-after", "1.1")]));
    assert!(send(&shelter, &[("form", "safe"), ("name", "Ana Ruiz"), ("place", "Gym")]).contains("received"));
}

#[test]
fn a_draft_that_is_deleted_during_a_change_and_then_sent_reaches_the_tray() {
    let (shelter, phone) = open();
    send_and_lose_the_answer(&phone, &shelter);
    press_change(&phone);
    phone.press("Delete");
    phone.agree();
    until("the draft has gone", || !phone.text().contains(DRAFT));
    phone.press_within(SAFE, "Send");
    phone.sees(DRAFT);
    reopen(&phone, &shelter);
    phone.sees(RECEIVED);
    assert_eq!(in_tray(&shelter), 1);
}

#[test]
fn changing_one_draft_keeps_another_that_is_being_typed() {
    let (shelter, phone) = open();
    go_out_of_range(&phone);
    write(&phone, "I am safe", ANA);
    phone.sees(DRAFT);
    phone.press("I am safe");
    phone.fill_within(SAFE, &[("Your full name", "Bo Chen"), ("Where are you", "Church")]);
    press_change(&phone);
    phone.sees("I am safe · Bo Chen");
    phone.press_within(SAFE, "Send");
    phone.sees("It waits in this browser");
    reopen(&phone, &shelter);
    phone.sees(RECEIVED);
    phone.press_within(SAFE, "Send");
    until("both have arrived", || in_tray(&shelter) == 2);
    assert!(shelter.page("/tray").article("Bo Chen").text().contains("Church"));
}

#[test]
fn a_visitor_is_told_when_it_is_too_late_to_delete() {
    let (shelter, phone) = open();
    send_and_lose_the_answer(&phone, &shelter);
    shelter.page("/tray").send("/accept", &[]);
    phone.press("Delete");
    phone.agree();
    until("the draft has gone", || !phone.text().contains(DRAFT));
    reopen(&phone, &shelter);
    phone.sees("Too late to delete");
}

#[test]
fn a_mark_that_comes_after_acceptance_is_put_before_staff_and_the_visitor_is_told() {
    let (shelter, phone) = open();
    send_and_lose_the_answer(&phone, &shelter);
    shelter.page("/tray").send("/accept", &[]);
    press_change(&phone);
    phone.press(MARK);
    phone.press_within(SAFE, "Send");
    phone.sees("It waits in this browser");
    reopen(&phone, &shelter);
    phone.sees("Staff had already accepted an earlier version");
    assert!(shelter.hits("Ana Ruiz") == 1 && !shelter.kiosk("Ana Ruiz").contains("Gym"));
    shelter.page("/tray").article("changed this after an earlier version").send("/accept", &[]);
    assert!(!shelter.kiosk("Ana Ruiz").contains("Gym"));
}

#[test]
fn a_draft_that_one_shelter_may_have_goes_to_another_at_the_same_address_only_if_the_visitor_says_so() {
    let ((mut north, mut south), phone) = (Laptop::two_camps(), Browser::phone());
    reopen(&phone, &north);
    send_and_lose_the_answer(&phone, &north);
    north.kill();
    south.url = north.url.clone();
    south.start_again();
    reopen(&phone, &south);
    phone.sees("on its way to another shelter");
    assert_eq!(in_tray(&south), 0);
    phone.press("Send it here instead");
    phone.sees(RECEIVED);
    assert_eq!(in_tray(&south), 1);
    south.kill();
    north.start_again();
    until("the first shelter has dropped it", || in_tray(&north) == 0);
}

#[test]
fn drafts_that_an_earlier_page_stored_are_still_sent() {
    let (shelter, phone) = (Laptop::start(), Browser::phone());
    for (key, name) in [("1", "Ana Ruiz"), ("3", "Bo Chen")] {
        send(&shelter, &[("form", "safe"), ("key", key), ("name", name), ("place", "Gym")]);
    }
    phone.go(&visitors_page(&shelter).replace("/visit", "/"));
    phone.run(
        "const opening = indexedDB.open('floodline-visit', 1);
         opening.onupgradeneeded = () => {
             opening.result.createObjectStore('settings');
             const items = opening.result.createObjectStore('items', { keyPath: 'key' }), writtenAt = Date.now();
             const values = { form: 'safe', name: 'Ana Ruiz', place: 'Gym', withheld: 'yes' };
             items.put({ key: '2', firstKey: '1', form: 'safe', writtenAt, values });
             items.put({ key: '2a-deleted', firstKey: '1', writtenAt, isWithdrawal: true, values: { deleted: 'yes' } });
             items.put({ key: '3-deleted', firstKey: '3', writtenAt, isWithdrawal: true, values: { deleted: 'yes' } });
         };
         return new Promise((done) => opening.onsuccess = () => done(opening.result.close()))",
    );
    reopen(&phone, &shelter);
    phone.sees(RECEIVED);
    assert!(has_only_a_marked_draft(&shelter));
}

#[test]
fn the_second_half_of_a_double_click_cannot_reach_the_next_card() {
    let shelter = Laptop::start();
    for name in ["Ana Ruiz", "Bo Chen"] {
        send(&shelter, &[("form", "safe"), ("name", name), ("place", "Gym")]);
    }
    let desk = shelter.sign_in(Browser::laptop());
    desk.go(&format!("{}/tray", shelter.url));
    desk.press("Accept");
    desk.sees("Logged a sighting of Ana Ruiz");
    // A busy machine cannot click in time, so the list is shown afresh and held at each age.
    let reaches_accept = |age_ms: u32| {
        desk.run(&format!(
            "const tray = document.getElementById('tray'), button = tray.querySelector('button');
             tray.parentElement.insertBefore(tray, tray.nextSibling);
             for (const animation of tray.getAnimations()) {{ animation.pause(); animation.currentTime = {age_ms}; }}
             button.scrollIntoView({{ block: 'center' }});
             const {{ x, y }} = button.getBoundingClientRect();
             return button.contains(document.elementFromPoint(x + 20, y + 20))"
        ))
    };
    assert_eq!([0, 500, 1000].map(reaches_accept), [false, false, true]);
    desk.press("Accept");
    until("both are accepted", || records(&shelter, "sighting").len() == 2);
}

#[test]
fn enter_on_the_tick_box_sends_nothing() {
    let (_shelter, phone) = open();
    phone.press("I am safe");
    phone.run("window.sent = 0; addEventListener('submit', () => sent++)");
    phone.fill_within(SAFE, ANA);
    // The tab key leads from the last text to the tick box.
    phone.fill_within(SAFE, &[("How can staff reach you?", &format!("Tent 4\u{e004}{ENTER}"))]);
    assert_eq!(phone.run("return `${document.activeElement.name} ${sent}`"), "withheld 0");
}

#[test]
fn the_page_opens_out_of_range_after_something_has_been_handed_in() {
    let mut shelter = Laptop::start();
    let phone = Browser::phone_with_profile(&shelter.scratch.path().join("profile"));
    reopen(&phone, &shelter);
    write(&phone, "I am safe", ANA);
    phone.sees(RECEIVED);
    phone.go("about:blank");
    shelter.kill();
    reopen(&phone, &shelter);
}

#[test]
fn a_report_that_a_lost_camp_had_can_be_handed_in_at_another() {
    let ((mut north, mut south), phone) = (Laptop::two_camps(), Browser::phone());
    reopen(&phone, &north);
    write(&phone, "I am safe", ANA);
    phone.sees(RECEIVED);
    north.kill();
    south.url = north.url.clone();
    south.start_again();
    reopen(&phone, &south);
    phone.sees("That was another shelter");
    phone.press("Send it here instead");
    until("the second shelter has it", || in_tray(&south) == 1);
}

#[test]
fn words_that_waited_in_their_form_keep_their_date() {
    let (shelter, phone) = open();
    phone.press("I am safe");
    phone.fill_within(SAFE, ANA);
    until("the age is stored", || stored(&phone).contains("\"34\""));
    phone.run("const real = Date.now; Date.now = () => real() + 73 * 3600000");
    phone.press(MARK);
    phone.press_within(SAFE, "Send");
    phone.sees(RECEIVED);
    assert!(shelter.page("/tray").text().contains("3 days ago"));
}

#[test]
fn a_wipe_neither_doubles_an_accepted_draft_nor_takes_back_a_warning() {
    for is_deleted in [false, true] {
        let ((mut north, mut south), phone) = (Laptop::two_camps(), Browser::phone());
        reopen(&phone, &north);
        send_and_lose_the_answer(&phone, &north);
        north.page("/tray").send("/accept", &[]);
        if is_deleted {
            phone.press("Delete");
            phone.agree();
            until("the draft has gone", || !phone.text().contains(DRAFT));
            reopen(&phone, &north);
            phone.sees("Too late to delete");
        }
        south.exchange_with(&north);
        wipe(&mut north);
        south.exchange_with(&north);
        until("the record is back", || north.hits("Ana Ruiz") == 1);
        reopen(&phone, &north);
        if is_deleted {
            let is_told_again = |drafts: String| drafts.contains("wasLost") && !drafts.contains("\"told\":null");
            until("the shelter has been told again", || is_told_again(stored(&phone)));
            assert!(stored(&phone).contains("\"isLate\":true"));
        } else {
            phone.sees(RECEIVED);
            north.page("/tray").send("/accept", &[]);
            assert_eq!(north.hits("Ana Ruiz"), 1);
        }
    }
}

#[test]
fn a_shelter_that_gives_no_name_is_sent_drafts() {
    let (shelter, phone) = open();
    until("the shelter has answered", || phone.run("return nearby.name").is_string());
    phone.run("Headers.prototype.get = () => null; nearby.heardAt = -Infinity");
    write(&phone, "I am safe", ANA);
    phone.sees(RECEIVED);
    assert_eq!(in_tray(&shelter), 1);
}

#[test]
fn a_draft_that_two_shelters_accept_is_listed_once_at_its_first_camp() {
    for have_met in [true, false] {
        let ((mut north, mut south), phone) = (Laptop::two_camps(), Browser::phone());
        reopen(&phone, &north);
        write(&phone, "I am safe", ANA);
        phone.sees(RECEIVED);
        phone.go("about:blank");
        north.page("/tray").send("/accept", &[]);
        if have_met {
            south.exchange_with(&north);
        }
        north.kill();
        std::mem::swap(&mut south.url, &mut north.url);
        south.start_again();
        reopen(&phone, &south);
        phone.press("Send it here instead");
        until("the second shelter has it", || in_tray(&south) == 1);
        assert!(south.page("/tray").text().contains("Written at North"));
        south.page("/tray").send("/accept", &[]);
        north.start_again();
        south.exchange_with(&north);
        until("the records have crossed", || south.hits("Ana Ruiz") == if have_met { 1 } else { 2 });
        let said = south.kiosk("Ana Ruiz");
        assert!(said.matches("Gym").count() == 1 && said.contains("Gym (North)"), "{said}");
    }
}

#[test]
fn a_changed_place_is_fresh_news_and_a_clock_that_is_put_right_makes_no_draft_old() {
    let (shelter, phone) = open();
    send_and_lose_the_answer(&phone, &shelter);
    phone.run("const real = Date.now; Date.now = () => real() + 73 * 3600000");
    press_change(&phone);
    phone.fill_within(SAFE, &[("Where are you", "Church")]);
    phone.press_within(SAFE, "Send");
    phone.sees("It waits in this browser");
    let (drafts, now) =
        (serde_json::from_str::<serde_json::Value>(&stored(&phone)).unwrap(), phone.run("return Date.now()"));
    assert!(now.as_i64().unwrap() - drafts[0]["writtenAt"].as_i64().unwrap() < 3_600_000);

    let two_days_ago = (drafts[0]["notBefore"].as_str().unwrap().parse::<i64>().unwrap() - 49 * 3600).to_string();
    let late = [
        ("form", "safe"),
        ("name", "Bo Chen"),
        ("place", "Gym"),
        ("waited", "900000000"),
        ("not-before", &two_days_ago),
    ];
    send(&shelter, &late);
    assert!(shelter.page("/tray").article("Bo Chen").text().contains("2 days ago"));
}

#[test]
fn another_server_at_the_shelters_address_does_not_replace_the_offline_copy() {
    use std::io::{BufRead, BufReader, Write};
    for answer in ["502 Bad Gateway", "200 OK"] {
        let mut shelter = Laptop::start();
        let phone = Browser::phone_with_profile(&shelter.scratch.path().join("profile"));
        reopen(&phone, &shelter);
        phone.go("about:blank");
        shelter.kill();
        let portal = std::net::TcpListener::bind(shelter.url.trim_start_matches("http://")).unwrap();
        std::thread::spawn(move || {
            for mut stream in portal.incoming().flatten() {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                write!(stream, "HTTP/1.1 {answer}\r\nConnection: close\r\nContent-Length: 0\r\n\r\n").ok();
            }
        });
        for _ in 0..3 {
            reopen(&phone, &shelter);
            phone.run("return findShelter()");
            phone.go("about:blank");
        }
    }
}

#[test]
fn a_card_that_a_colleague_accepts_leaves_the_next_one_where_it_was() {
    let shelter = Laptop::start();
    for name in ["Ana Ruiz", "Bo Chen"] {
        send(&shelter, &[("form", "safe"), ("name", name), ("place", "Gym")]);
    }
    let desk = shelter.sign_in(Browser::laptop());
    desk.go(&format!("{}/tray", shelter.url));
    let offset = || desk.run("return document.querySelectorAll('[data-card]')[1].offsetTop - tray.offsetTop");
    let before = offset();
    shelter.page("/tray").send("/accept", &[]);
    send(&shelter, &[("form", "safe"), ("name", "Cy Diallo"), ("place", "Gym")]);
    desk.sees("Cy Diallo");
    desk.lacks("Ana Ruiz");
    assert_eq!(offset(), before);
}

#[test]
fn a_draft_that_another_tab_has_just_sent_is_not_handed_in_twice() {
    let (shelter, phone) = open();
    phone.press("I am safe");
    phone.fill_within(SAFE, ANA);
    until("the age is stored", || stored(&phone).contains("\"34\""));
    // The other tab's change to the stored draft comes just before this tab's press.
    phone.run(
        "return act(async () => {
             await modify(inForm.get('safe'), (draft) => moved(draft, 'ready'));
             await submit(byId('safe'));
         })",
    );
    phone.sees(RECEIVED);
    assert_eq!((stored(&phone).matches("Ana Ruiz").count(), in_tray(&shelter)), (1, 1));
}

#[test]
fn an_answer_that_is_too_long_is_refused_and_not_cut() {
    let ((shelter, phone), relatives) = (open(), "Bo Chen, ".repeat(20));
    write(&phone, "I am safe", &[ANA[0], ANA[1], ("Names of relatives", &relatives)]);
    until("the page objects", || phone.run("return safe.relatives.validationMessage").to_string().contains("too long"));
    assert_eq!((phone.typed("relatives"), in_tray(&shelter)), (relatives.into(), 0));
}

#[test]
fn a_report_that_two_shelters_accept_apart_is_one_missing_person_and_nobody_is_told_of_a_deletion() {
    let ((mut north, mut south), phone) = (Laptop::two_camps(), Browser::phone());
    reopen(&phone, &north);
    write(&phone, "Report", &[("Their full name", "Ana Ruiz"), ("Age", "34"), ("How can staff reach you?", "Tent 4")]);
    phone.sees(RECEIVED);
    phone.go("about:blank");
    north.page("/tray").send("/accept", &[]);
    north.kill();
    std::mem::swap(&mut south.url, &mut north.url);
    south.start_again();
    reopen(&phone, &south);
    phone.press("Send it here instead");
    until("the second shelter has it", || in_tray(&south) == 1);
    south.page("/tray").send("/accept", &[]);
    phone.go("about:blank");
    south.kill();
    std::mem::swap(&mut south.url, &mut north.url);
    north.start_again();
    reopen(&phone, &north);
    until("the first shelter has answered", || stored(&phone).contains("\"isLate\":true"));
    phone.run("return refresh()");
    assert!(!phone.text().contains("Too late"));
    south.start_again();
    south.exchange_with(&north);
    assert_eq!((south.hits("Ana Ruiz"), south.fates()), (2, [1, 0, 0, 0]));
}

#[test]
fn a_guest_who_asked_not_to_be_disclosed_stays_hidden_while_she_changes_her_card_and_until_she_deletes_it() {
    let (shelter, phone) = open();
    let guest = serde_json::json!({ "place": "Loft", "guest/1": { "name": "Ana Ruiz", "age": 34 } });
    shelter.create(floodline_api::Kind::Roster, guest);
    phone.press("I am safe");
    phone.press(MARK);
    phone.press("I am safe");
    send_and_lose_the_answer(&phone, &shelter);
    press_change(&phone);
    reopen(&phone, &shelter);
    until("the shelter has heard of the change", || stored(&phone).contains("\"told\":2"));
    assert!(!shelter.kiosk("Ana Ruiz").contains("Loft") && has_only_a_marked_draft(&shelter));
    phone.press("Delete");
    phone.agree();
    until("the card has gone", || in_tray(&shelter) == 0);
    assert!(shelter.kiosk("Ana Ruiz").contains("Loft"));
}

#[test]
fn a_draft_that_is_too_large_says_so_and_holds_up_no_other() {
    let (shelter, phone) = open();
    go_out_of_range(&phone);
    phone.press("I am safe");
    phone.run(
        "for (const input of safe.querySelectorAll('[data-most]')) input.value = '𠀀'.repeat(input.dataset.most);
         safe.dispatchEvent(new Event('input'))",
    );
    phone.press_within(SAFE, "Send");
    phone.sees("It waits in this browser");
    write(&phone, "I am safe", ANA);
    until("both are stored", || stored(&phone).matches("\"ready\"").count() == 2);
    reopen(&phone, &shelter);
    phone.sees(RECEIVED);
    phone.sees("too long");
    assert_eq!(in_tray(&shelter), 1);
}

#[test]
fn an_impossible_age_or_day_is_refused_out_of_range() {
    let (_shelter, phone) = open();
    go_out_of_range(&phone);
    let refusal = |input: &str| phone.run(&format!("return sighting.{input}.validationMessage")) != "";
    let seen = [("Their name", "Bo Chen"), ("Where did you see", "Mill"), ("Age", "١٥٠")];
    phone.run("sighting.status.value = 'alive'; sighting.seen_day.value = '2999-01-01'");
    write(&phone, "I have seen", &seen);
    until("the day is refused", || refusal("seen_day"));
    phone.run("sighting.seen_day.value = ''; sighting.dispatchEvent(new Event('input'))");
    phone.press_within("//*[@id='sighting']", "Send");
    until("the age is refused", || refusal("age"));
    phone.fill_within("//*[@id='sighting']", &[("Age", "٥٠")]);
    phone.press_within("//*[@id='sighting']", "Send");
    phone.sees("It waits in this browser");
}

#[test]
fn a_reload_while_the_laptop_is_locked_keeps_the_offline_copy() {
    let mut shelter = Laptop::start();
    let phone = Browser::phone_with_profile(&shelter.scratch.path().join("profile"));
    crate::open_pages::protect(&shelter, &shelter.sign_in(Browser::laptop()));
    reopen(&phone, &shelter);
    shelter.start_locked();
    phone.run("window.isOld = true; location.reload()");
    until("the page has been loaded again", || phone.run("return !window.isOld && document.readyState") == "complete");
    phone.go("about:blank");
    shelter.kill();
    reopen(&phone, &shelter);
}
