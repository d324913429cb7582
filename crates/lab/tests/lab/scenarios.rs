//! Scenario folders, good and bad.

use std::fs;

use floodline_lab::scenario::{Event, Recipe};
use floodline_lab::{Scenario, Settings, Simulator, Valley};

fn small() -> Scenario {
    Recipe { existing: 20, writes: 200, probes: 5, walkers: 1, ..Recipe::default() }.scenario("small")
}

fn events(scenario: &Scenario) -> Vec<Event> {
    let mut events = Vec::new();
    let keep = |event| {
        events.push(event);
        Ok(())
    };
    scenario.events.for_each(keep).unwrap();
    events
}

#[test]
fn what_is_written_reads_back_the_same() {
    let (folder, written) = (tempfile::tempdir().unwrap(), small());
    written.write(folder.path()).unwrap();
    let read = Scenario::read(folder.path()).unwrap();
    assert_eq!((&read.heading, &read.devices, &read.moves), (&written.heading, &written.devices, &written.moves));
    assert_eq!((&read.contacts, &read.probes), (&written.contacts, &written.probes));
    assert_eq!(events(&read), events(&written));
}

#[test]
fn a_scenario_can_be_written_over_the_folder_that_it_was_read_from() {
    let folder = tempfile::tempdir().unwrap();
    small().write(folder.path()).unwrap();
    Scenario::read(folder.path()).unwrap().write(folder.path()).unwrap();
    assert_eq!(events(&Scenario::read(folder.path()).unwrap()), events(&small()));
}

/// The error that comes of putting `text` in one of a good scenario's files.
fn complaint(file: &str, text: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    small().write(folder.path()).unwrap();
    let bytes = if file.ends_with(".zst") { zstd::encode_all(text.as_bytes(), 1).unwrap() } else { text.into() };
    fs::write(folder.path().join(file), bytes).unwrap();
    let start = |scenario| Valley::new(&scenario, &Simulator, Settings::default());
    Scenario::read(folder.path()).and_then(start).err().expect("the scenario was accepted").to_string()
}

#[test]
fn a_mistake_is_named_with_where_it_is() {
    let search = r#"{"t": 9, "device": "weir-laptop", "op": "search", "name": "Ana"}"#;
    let cases = [
        ("scenario.json", "{}".into(), "scenario.json: missing field"),
        ("devices.csv", "device,role,capacity_bytes,camp\nx,boat,1,\n".into(), "line: 2"),
        (
            "contacts.csv",
            "start_s,end_s,a,b,bits_per_s\n1,2,truck-1,Atlantis,9\n".into(),
            "\"Atlantis\", which is neither",
        ),
        ("contacts.csv", "start_s,end_s,a,b,bits_per_s\n2,1,truck-1,Weir,9\n".into(), "must end after it starts"),
        ("faults.csv", "t,device,fault,seconds\nNaN,truck-1,crash,1\n".into(), "not a sensible number"),
        ("moves.csv", "t,device,camp\n1,ghost,\n".into(), "there is no device \"ghost\""),
        ("probes.csv", "t,device,record,name,open_at\n1,truck-1,zz,Ana,weir-laptop\n".into(), "no event creates"),
        ("events.jsonl.zst", format!("{search}\n\n{{oops\n"), "events.jsonl.zst: line 3"),
        ("events.jsonl.zst", search.replace("search", "edit"), "needs \"record\""),
        ("events.jsonl.zst", format!("{search}\n{}", search.replace('9', "8")), "out of time order"),
        ("events.jsonl.zst", search.replace("search", "read").replace("name", "record"), "no earlier event creates"),
    ];
    for (file, text, expected) in cases {
        let complaint = complaint(file, &text);
        assert!(complaint.contains(expected), "{file}: {complaint}");
    }
}
