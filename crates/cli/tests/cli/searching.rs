//! Searches whose hits come in several pages.

use std::collections::BTreeSet;

use crate::site::{Site, radio, until};

#[test]
fn a_phones_search_reaches_its_limit_though_the_hits_subjects_are_large() {
    let mut site = Site::with(&["desk,shelter,North", "phone,handheld,North"]);
    site.tune(&["desk", "phone"], radio());
    site.serve("desk");
    until("it is the hub", || site.json("desk", "status")["duty"] == "hub");
    let fields: String = (0..200).map(|n| format!(" --set f{n}={}", "x".repeat(40))).collect();
    for _ in 0..30 {
        let subject = site.write("desk", "report 'Bo Chen'");
        site.write("desk", &format!("edit {subject}{fields}"));
        site.write("desk", &format!("sighting 'Maria Garcia' --about {subject}"));
    }
    site.serve("phone");
    until("it has joined", || site.json("phone", "search Nobody")["coverage"]["scope"] == "all_arrived");
    for (limit, expected, more) in [(20, 20, true), (100, 30, false)] {
        let found = site.json("phone", &format!("search 'Maria Garcia' --limit {limit}"));
        let hits = found["hits"].as_array().unwrap();
        let records = BTreeSet::from_iter(hits.iter().map(|hit| hit["record"].as_str()));
        assert_eq!((hits.len(), records.len(), found["more"].as_bool()), (expected, expected, Some(more)));
    }
}
