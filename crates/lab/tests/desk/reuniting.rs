//! From a possible match to a reunion: photos, people with no name, and what two camps tell each other.

use floodline_api::Kind;
use serde_json::json;

use crate::browser::Browser;
use crate::laptop::Laptop;
use crate::until;

fn comes_to_say(device: &Laptop, path: &str, words: &str) {
    until(&format!("{path} says {words:?}"), || device.page(path).text().contains(words));
}

fn linked_camps() -> (Laptop, Laptop) {
    let (mut north, south) = Laptop::two_camps();
    north.meet(&south);
    (north, south)
}

/// Camps that stay linked send news once a minute, and a new contact sends it at once.
fn make_contact(north: &mut Laptop) {
    north.start_again();
}

/// Chooses a large PNG of a drawn face, as if from a camera.
fn choose_photo(browser: &Browser, shirt: &str) {
    browser.run(&format!(
        "const canvas = Object.assign(document.createElement('canvas'), {{ width: 1500, height: 2000 }});
         const pen = canvas.getContext('2d');
         const discs = [['#cde', 750, 1000, 2000], ['{shirt}', 750, 2100, 750], ['#a67', 750, 850, 520],
                        ['#111', 560, 780, 50], ['#111', 940, 780, 50], ['#611', 750, 1120, 80]];
         for (const [colour, ...disc] of discs) {{ pen.fillStyle = colour; pen.beginPath(); pen.arc(...disc, 0, 7); pen.fill(); }}
         canvas.toBlob((png) => {{
             const [chosen, input] = [new DataTransfer(), document.querySelector('[type=file]')];
             chosen.items.add(new File([png], 'child.png'));
             input.files = chosen.files;
             input.dispatchEvent(new Event('change', {{ bubbles: true }}));
         }});"
    ));
    until("the photo has been read", || browser.run("return !!document.querySelector('canvas')") == true);
}

#[test]
fn families_are_reunited_by_a_nickname_and_across_scripts_and_the_other_camp_is_told() {
    let (mut north, south) = linked_camps();
    let (desk, far_desk) = (north.sign_in(Browser::laptop()), south.sign_in(Browser::phone()));
    for (reported, seen) in [("William Okafor", "Bill Okafor"), ("Fatima Khalil", "فاطمة خليل")] {
        let report = north.report(&[("name", reported), ("age", "40")]);
        south.create(Kind::Sighting, json!({"name": seen, "age": 42, "status": "alive", "place": "Gym"}));
        make_contact(&mut north);
        desk.go(&format!("{}/waiting", north.url));
        desk.sees(seen);
        desk.press("Same person");
        desk.sees("Mark as reunited");
        make_contact(&mut north);

        far_desk.go(&south.url);
        far_desk.press("Another camp has sent a message");
        far_desk.sees(&format!("Their family is looking for them, and this has been confirmed as {reported}"));
        far_desk.press("Mark as read");
        far_desk.sees("There are no unread messages");

        desk.go(&format!("{}/records/{report}", north.url));
        desk.fill(&[("Message", "A brother is coming, <keep> them there")]);
        desk.press("Send the message");
        desk.sees("No word yet that it has been read in South");
        make_contact(&mut north);
        far_desk.sees("A brother is coming, <keep> them there Noor (desk)");
        far_desk.press("Mark as read");
        far_desk.sees("There are no unread messages");
        make_contact(&mut north);
        desk.sees("Read in South by Noor (south)");

        desk.press("Mark as reunited");
        desk.sees("Reunited");
        desk.go(&format!("{}/records/{report}/history", north.url));
        for line in ["Changed Status: Reunited Noor (desk)", "Sent a message Noor (desk)", "Logged a sighting south"] {
            desk.sees(line);
        }
        make_contact(&mut north);
        far_desk.sees("Their status has changed since this camp last had news of them. It is now: Reunited");
        far_desk.press("Mark as read");
        far_desk.sees("There are no unread messages");
    }
}

#[test]
fn a_child_with_no_name_is_reunited_by_description_and_photo() {
    let (north, south) = linked_camps();
    let (desk, phone) = (north.sign_in(Browser::laptop()), south.sign_in(Browser::phone()));
    north.report(&[("name", "Rosa Lima"), ("age", "2"), ("sex", "f"), ("looks", "blue coat")]);
    north.report(&[("name", "Ines Prado"), ("age", "30"), ("sex", "f"), ("looks", "yellow sandals, scar")]);
    desk.go(&format!("{}/report", north.url));
    desk.fill(&[("Name", "Zara Said"), ("Age", "2"), ("Recognisable by", "Scar on her chin, yellow sandals")]);
    choose_photo(&desk, "#fc0");
    desk.press("File the report");
    desk.sees("Reported Zara Said missing");
    let report = desk.address().rsplit('/').next().unwrap().parse().unwrap();
    until("the photo has reached the south", || !south.values(report, "photo").is_empty());
    assert!(south.values(report, "photo")[0].as_str().unwrap().len() < 2800);

    phone.go(&format!("{}/sighting", south.url));
    phone.fill(&[("Where are they", "Clinic"), ("Age", "18 months")]);
    phone.press("Alive");
    phone.press("Log the sighting");
    phone.sees("or else a few words");
    phone.fill(&[("Recognisable by", "one yellow sandal, small scar")]);
    phone.press("Unaccompanied");
    choose_photo(&phone, "#0a5");
    phone.press("Log the sighting");
    phone.sees("Name not known (18 months · Unaccompanied)");
    phone.sees("Words in common: yellow, sandal, scar.");
    let offered = phone.text();
    assert!(offered.find("Zara Said").unwrap() < offered.find("Rosa Lima").unwrap() && !offered.contains("Ines"));
    let photos =
        "return [...document.querySelector('.likeness').querySelectorAll('img')].map((it) => it.naturalWidth > 0)";
    until("both photos are shown", || phone.run(photos) == json!([true, true]));
    phone.press("Same person");
    phone.agree();

    desk.press("Possible match for Zara Said");
    desk.sees("Clinic (South)");
    until("both photos are shown", || desk.run(photos) == json!([true, true]));
    desk.press("Same person");
    desk.press("Mark as reunited");
    until("she is no longer missing", || north.values(report, "status") == ["reunited"]);

    let public = |path: &str| crate::plain::agent().get(format!("{}{path}", north.url)).call().unwrap();
    assert_eq!(public(&format!("/records/{report}/photo")).status(), 303);
    let kiosk = public("/?q=Zara+Said").body_mut().read_to_string().unwrap();
    assert!(kiosk.contains("Zara Said") && !kiosk.contains("photo") && !kiosk.contains("sandal"));
    assert!(north.page("/exchange/people").source.contains("one yellow sandal"));
}

#[test]
fn a_check_in_warns_of_another_camps_report_and_any_two_entries_can_be_linked() {
    let (north, south) = linked_camps();
    let report = north.report(&[("name", "Catherine Mwangi"), ("age", "61")]);
    until("the report has reached the south", || !south.values(report, "name").is_empty());
    let roster = format!("/rosters/{}", south.create(Kind::Roster, json!({"place": "Gym"})));
    let check_in = |name| {
        let response = south.page(&roster).post("Check in", &[("name", name), ("age", "60")]);
        south.page(response.headers()["location"].to_str().unwrap()).text()
    };
    assert!(check_in("Kathy Mwangi").contains("A family may be looking for Kathy Mwangi"));
    assert!(!check_in("Mama Njeri").contains("may be looking"));

    south.page(&format!("/?q=Mama Njeri&link={report}")).send("Same person", &[("same", "yes")]);
    comes_to_say(&north, &format!("/records/{report}"), "as Mama Njeri");
    comes_to_say(&north, &format!("/records/{report}/history"), "Checked in Command line (south)");
    assert!(south.page("/messages").text().contains("no unread messages"));
}

#[test]
fn messages_that_cross_are_both_kept_and_stay_unread_through_a_restart() {
    let (mut north, mut south) = linked_camps();
    let report = north.report(&[("name", "Ana Ruiz")]);
    until("the report has reached the south", || !south.values(report, "name").is_empty());
    let sighting = south.sighting_of(report, &[("name", "Ana Ruiz"), ("status", "alive"), ("place", "Gym")]);
    comes_to_say(&north, &format!("/records/{report}"), "Gym");
    let send = |text| move |at: &Laptop| _ = at.record(sighting).send("/message", &[("message", text)]);
    Laptop::apart([&mut north, &mut south], send("Keep her there"), send("She leaves at noon"));
    comes_to_say(&north, "/messages", "She leaves at noon");
    comes_to_say(&south, "/messages", "Keep her there");
    south.start_again();
    comes_to_say(&south, "/messages", "Keep her there");
    assert!(!south.page("/messages").text().contains("noon"));
    let page = north.record(report).text();
    assert!(
        page.contains("Keep her there") && page.contains("She leaves at noon") && !page.contains("differ"),
        "{page}"
    );
}

#[test]
fn a_truck_says_that_it_has_not_searched_what_it_carries() {
    let (mut laptop, truck) = Laptop::with_truck();
    laptop.kill();
    comes_to_say(&truck, "/?q=Ana Ruiz", "This vehicle has not searched the news that it carries");
}
