//! Disk damage takes the only copy of one write along with its parity, and a person rescues those that came after it.

use std::fs;
use std::ops::Range;

use serde_json::{Value, json};

use crate::site::{Site, radio, until};

const TEXT: &str = "She was carried up to the school by two neighbours, and is asking for her brother.";

/// Where a small store keeps the parity of its pages.
const STRIPES: Range<usize> = 8 << 10..24 << 10;

/// Spoils every row that has this text, by more than the one bit that a repair could put back, and what could rebuild their pages.
fn damage(site: &Site, device: &str, text: &str) {
    let path = site.path(&format!("devices/{device}/store.db"));
    let mut bytes = fs::read(&path).unwrap();
    bytes[STRIPES].fill(b'#');
    fs::write(path, bytes).unwrap();
    site.spoil_text(device, text);
}

/// Each line that `--write-again` prints.
fn write_again(site: &Site) -> Vec<Value> {
    let printed = site.run("phone", "stranded --write-again --json");
    printed.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn column(rows: &[Value], name: &str) -> Vec<String> {
    rows.iter().map(|row| row[name].as_str().unwrap().into()).collect()
}

/// The fields of a record that is whole at the shelter, each with all its values.
fn fields(site: &Site, record: &str) -> Value {
    let reading = site.json("desk", &format!("read {record}"));
    let fields = reading["fields"].as_object().filter(|_| reading["availability"] == "whole").into_iter().flatten();
    let values = |values: &Value| Value::from_iter(values.as_array().unwrap().iter().map(|one| one["value"].clone()));
    fields.map(|(field, all)| (field, values(all))).collect()
}

#[test]
fn writes_after_a_lost_one_are_listed_and_written_again_once() {
    let mut site = Site::with(&["phone,handheld,North", "desk,shelter,North"]);
    site.tune(&["phone", "desk"], radio());
    site.serve("phone");
    let write = |line: &str| site.json("phone", line)["update"].as_str().unwrap().to_owned();
    let rice = write("supply create rice 100");
    write(&format!("supply hand-out {rice} 30"));
    write("sighting 'Lost Forever'");
    let report = write("report 'Ana Ruiz' --place Mill --contact Bo");
    let mut old = vec![
        report.clone(),
        write(&format!("sighting 'Ana Ruis' --about {report} --text '{TEXT}'")),
        write(&format!("edit {report} --set status=alive --unset place")),
        write(&format!("edit {rice} --set quantity:=60")),
    ];
    // More than a page.
    old.extend((0..15).map(|_| write(&format!("supply receive {rice} 1"))));

    site.signal("phone", "TERM");
    damage(&site, "phone", "Lost Forever");
    site.serve("phone");
    assert!(site.log("phone").contains("the store is repaired"));
    // The two writes before the lost one only wait for a hub.
    assert_eq!(column(site.json("phone", "stranded").as_array().unwrap(), "update"), old);
    site.shows("phone", "stranded", &[TEXT, "(removed)", "+1", "Amounts will count once"]);
    site.shows("phone", "status", &["19: see `floodline stranded`"]);

    site.serve("desk");
    until("the earlier writes arrive", || fields(&site, &rice)["quantity"] == json!([70]));
    assert!(!site.finds("desk", "Ana Ruiz"));
    site.refuses("phone", "stranded --write-again", "--new-session");
    site.run("phone", "status --new-session");
    let first = write_again(&site);
    assert_eq!(column(&first, "old"), old);
    let new = column(&first, "new");
    until("the new writes arrive", || fields(&site, &rice)["quantity"] == json!([75]));
    until("the text arrives", || fields(&site, &new[1])["text"] == json!([TEXT]));
    let mut report = fields(&site, &new[0]);
    for original in [&old[0], &old[2]] {
        let marker = report.as_object_mut().unwrap().remove(&format!("again/{original}"));
        assert!(marker.is_some(), "{original} is not flagged as written again in {report}");
    }
    assert_eq!(report, json!({"name": ["Ana Ruiz"], "status": ["alive"], "contact": ["Bo"]}));
    assert_eq!(site.json("desk", &format!("read {}", new[1]))["about"], new[0]);
    assert!(site.finds("desk", "Ana Ruis") && !site.finds("desk", "Lost Forever"));

    site.signal("phone", "KILL");
    site.serve("phone");
    let second = write_again(&site);
    assert_eq!(column(&second, "new"), new);
    assert!(second.iter().all(|line| line["retried"] == true));
    site.shows("phone", "stranded", &[&format!("written again as {}", new[0]), "all been written again"]);
}
