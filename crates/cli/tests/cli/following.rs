//! Another system follows a shelter, by the feed of changes or by PFIF.

use std::process::Command;

use floodline_api::{ChangedRecords, Follow, Reply, Request};
use floodline_client::Client;

use crate::scopes::token;
use crate::site::Site;

fn changes(site: &Site, token: &str, cursor: Option<&String>) -> ChangedRecords {
    let mut client = Client::new(&format!("http://{}", site.addresses("desk").api.unwrap()), token);
    match client.ask(&Request::Changes(Follow { cursor: cursor.cloned(), ..Follow::default() })).unwrap().result {
        Ok(Reply::Changes(page)) => page,
        other => panic!("{other:?}"),
    }
}

fn names(page: &ChangedRecords) -> Vec<&str> {
    page.records.iter().map(|record| record.value("name").unwrap().as_str().unwrap()).collect()
}

#[test]
fn a_cursor_outlives_a_crash_and_a_restore_is_reported_and_skips_nothing() {
    let mut site = Site::with(&["desk,shelter,North"]);
    let token = token(&site, "desk", "read");
    site.serve("desk");
    site.write("desk", "sighting 'Ana Ruiz'");
    let first = changes(&site, &token, None);
    site.signal("desk", "KILL");
    assert!(
        Command::new("cp").arg("-a").args([site.path("devices/desk"), site.path("old")]).status().unwrap().success()
    );
    site.serve("desk");
    site.write("desk", "sighting 'Bo Chen'");
    let second = changes(&site, &token, Some(&first.cursor));
    assert_eq!((names(&first), names(&second), second.rewound), (vec!["Ana Ruiz"], vec!["Bo Chen"], 0));

    site.signal("desk", "KILL");
    std::fs::remove_dir_all(site.path("devices/desk")).unwrap();
    std::fs::rename(site.path("old"), site.path("devices/desk")).unwrap();
    site.serve("desk");
    site.write("desk", "sighting 'Cy Diaz' --new-session");
    let third = changes(&site, &token, Some(&second.cursor));
    // The update that is gone could have been an edit of any record.
    assert_eq!((names(&third), third.rewound, third.more), (vec!["Ana Ruiz", "Cy Diaz"], 1, false));
    let fourth = changes(&site, &token, Some(&third.cursor));
    assert_eq!((names(&fourth), fourth.rewound), (vec![], 0));
}

#[test]
fn the_pfif_feed_has_only_who_has_changed_and_withdraws_whom_a_namesakes_mark_covers() {
    let mut site = Site::with(&["desk,shelter,North"]);
    let token = token(&site, "desk", "export");
    site.serve("desk");
    let ana = site.write("desk", "sighting 'Ana Ruiz' --place Hall");
    let bo = site.write("desk", "sighting 'Bo Chen' --place Hall");
    let mut since = jiff::Timestamp::UNIX_EPOCH;
    let mut poll = |site: &Site| {
        let file = site.run("desk", &format!("export people --min-entry-date {since} --token {token}"));
        let dates = file.split("<pfif:entry_date>").skip(1).map(|rest| rest.split('<').next().unwrap());
        let latest = dates.map(|date| date.parse::<jiff::Timestamp>().unwrap()).max();
        since = latest.map_or(since, |latest| jiff::Timestamp::from_second(latest.as_second() + 1).unwrap());
        assert!(file.trim_end().ends_with("</pfif:pfif>"));
        (["Ana Ruiz", &format!("/{ana}<"), "Bo Chen"].map(|text| file.contains(text)), file)
    };
    assert_eq!(poll(&site).0, [true; 3]);
    site.signal("desk", "KILL");
    site.serve("desk");
    assert_eq!(poll(&site).0, [false; 3]);

    site.run("desk", &format!("edit {bo} --set place=Clinic"));
    let (found, file) = poll(&site);
    assert_eq!((found, file.contains("Clinic")), ([false, false, true], true));
    site.write("desk", "report 'Ana Ruis' --set withheld:=true");
    assert_eq!(poll(&site).0, [false, true, false]);

    site.refuses("desk", "export people --min-entry-date 2999-01-01T00:00:00Z", "in the future");
    site.refuses("desk", "export rosters --min-entry-date 2020-01-01T00:00:00Z", "only for people");
}
