//! A volunteer's own phone, in another network namespace than the laptop.

use serde_json::json;

use crate::browser::Browser;
use crate::laptop::{Laptop, PASSWORD};
use crate::namespaces::in_own_network;
use crate::until;

const LAPTOP: &str = "10.73.0.1";
const WIFI: &str = "mount -t tmpfs wifi /run; ip netns add phone
    ip link add wlan0 up type veth peer name wlan0 netns phone; ip addr add 10.73.0.1/24 dev wlan0
    ip -n phone addr add 10.73.0.2/24 dev wlan0; ip -n phone link set wlan0 up; ip -n phone link set lo up";

#[track_caller]
fn fits(phone: &Browser, name: &str) {
    for direction in ["rtl", "ltr"] {
        let width = phone.run(&format!("document.dir = '{direction}'; return document.documentElement.scrollWidth"));
        assert_eq!(width, 360, "{name}, {direction}");
        phone.picture(&format!("{name}-{direction}"));
    }
}

#[test]
fn a_volunteer_pairs_their_phone_works_on_it_and_is_signed_out_from_the_laptop() {
    if !in_own_network(WIFI) {
        return;
    }
    let mut laptop = Laptop::on_the_wifi();
    laptop.url = "http://127.0.0.1:7350".into();
    laptop.create(
        floodline_api::Kind::Sighting,
        json!({ "name": "Zenobia Quill", "place": "SECRET loft", "withheld": true }),
    );
    let (desk, phone) = (laptop.sign_in(Browser::laptop()), Browser::phone_in("phone", LAPTOP, laptop.scratch.path()));
    desk.go(&format!("{}/staff", laptop.url));
    desk.fill_within(
        "//form[@action='/staff']",
        &[("Name", "عمر"), ("Password", PASSWORD), ("Your own password", PASSWORD)],
    );
    desk.press("Save");
    desk.sees("عمر Volunteer");
    desk.picture("accounts");
    desk.press("Phones, tablets");
    desk.sees("No phone or tablet is paired");
    desk.fill(&[("Your own password", PASSWORD)]);
    desk.press("Show the code");
    desk.sees("SHA-256");
    let link = desk.run("return document.querySelector('svg.qr').ariaLabel");
    let https = format!("https://{LAPTOP}:7353");
    assert!(link.as_str().unwrap().starts_with(&https), "{link}");

    phone.go_despite_the_warning(link.as_str().unwrap());
    phone.fill(&[("Name", "عمر"), ("Password", PASSWORD)]);
    fits(&phone, "pair");
    phone.press("Sign in");
    phone.press("Log a sighting");
    phone.fill(&[("Name", "Ife Okafor"), ("Where are they", "The jetty")]);
    phone.press("Alive");
    phone.press("Log the sighting");
    phone.sees("Logged a sighting of Ife Okafor");
    phone.sees("The jetty");
    fits(&phone, "person");
    phone.go(&format!("{https}/report"));
    phone.fill(&[("Name", "مريم حداد"), ("Age", "8")]);
    phone.press("File the report");
    phone.press("Slip for the family");
    phone.sees("Keep this slip");
    fits(&phone, "slip");
    phone.search(&https, "Zenobia Quill");
    phone.sees("Fetch a caseworker");
    phone.lacks("SECRET");
    fits(&phone, "search");
    for page in ["more", "password", "exchange"] {
        phone.go(&format!("{https}/{page}"));
        fits(&phone, page);
    }
    phone.sees("Ask a caseworker");

    // The phone has no cookie to send to the kiosk, which is plain HTTP on the same host.
    phone.go(&format!("{https}/more"));
    phone.press("Lock for public use");
    phone.sees("Looking for someone?");
    phone.go(&format!("http://{LAPTOP}:7350/sign-in"));
    phone.sees("Staff cannot sign in at this address");
    assert_eq!(phone.cookies(), 0);
    phone.go(&format!("{https}/sign-in"));
    phone.fill(&[("Name", "Noor"), ("Password", PASSWORD)]);
    phone.press("Sign in");
    phone.sees("Find someone");
    assert!(phone.cookies() >= 2);
    phone.search(&https, "Zenobia Quill");
    phone.sees("SECRET loft");
    for page in ["staff", "staff/log", "staff/browsers"] {
        phone.go(&format!("{https}/{page}"));
        fits(&phone, &page.replace('/', "-"));
    }

    phone.search(&https, "Ife Okafor");
    desk.sees("Paired by عمر just now · 10.73.0.2");
    desk.picture("browsers");
    desk.press_within("//section[@id='paired']", "Sign out");
    desk.agree();
    until("the phone's screen has been cleared", || phone.text().contains("is not paired"));
    phone.lacks("The jetty");
    desk.press("Access log");
    desk.sees("Noor · Saw a protected person: Zenobia Quill");
    desk.picture("log");
}

#[test]
fn a_paired_phone_hides_its_page_while_the_laptop_is_silent_and_is_told_when_a_form_is_not_saved() {
    if !in_own_network(WIFI) {
        return;
    }
    let mut laptop = Laptop::on_the_wifi();
    laptop.url = "http://127.0.0.1:7350".into();
    let (desk, phone) = (laptop.sign_in(Browser::laptop()), Browser::phone_in("phone", LAPTOP, laptop.scratch.path()));
    desk.go(&format!("{}/staff/browsers", laptop.url));
    desk.fill(&[("Your own password", PASSWORD)]);
    desk.press("Show the code");
    desk.sees("SHA-256");
    phone.go_despite_the_warning(desk.run("return document.querySelector('svg.qr').ariaLabel").as_str().unwrap());
    phone.fill(&[("Name", "Noor"), ("Password", PASSWORD)]);
    phone.press("Sign in");
    phone.sees("Find someone");
    phone.go(&format!("https://{LAPTOP}:7353/sighting"));
    phone.fill(&[("Name", "Ife Okafor"), ("Where are they", "The jetty")]);
    phone.press("Alive");
    laptop.kill();
    until("the page is hidden", || !phone.text().contains("Where are they"));
    phone.sees("lost touch");
    laptop.start_again();
    laptop.url = "http://127.0.0.1:7350".into();
    phone.sees("Where are they");

    desk.go(&format!("{}/staff/browsers", laptop.url));
    desk.press_within("//section[@id='paired']", "Sign out");
    desk.agree();
    desk.sees("No phone or tablet is paired");
    // The page may have hidden its button by now.
    phone.run("document.querySelector('main form').requestSubmit()");
    until("the clerk is told", || phone.source().contains("That was not saved"));
    assert_eq!((phone.typed("name"), laptop.hits("Ife Okafor")), ("Ife Okafor".into(), 0));
}
