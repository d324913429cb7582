//! How far back a handheld with no hub can edit what it has shown, and still read it.

use floodline_api::{Edit, Kind, List, MAX_RESULTS, Reading, RecordId, Reply, Request};
use floodline_lab::{Simulator, Story, Time, Valley};
use serde_json::json;

fn ask(valley: &mut Valley, device: &str, request: Request) -> Reply {
    valley.ask(valley.device(device).unwrap(), request).unwrap().unwrap().result.unwrap()
}

/// A handheld writes that many records, and each reader in turn lists them all. Then everybody walks off.
/// The readers must not be keepers, who have copies in their own logs.
/// Says, for each reader, how many of every hundredth record it can read after editing it.
fn readable(camp: &str, records: usize, readers: &[&str]) -> Vec<usize> {
    let leaving: String = readers.iter().map(|reader| format!("move {reader}\n")).collect();
    let story = format!(
        "camp north {camp}\nwait 1m\nrepeat {records}\ncreate h0 r.$ sighting status=seen\nwait 20ms\nend
         wait 1h\n{leaving}wait 1h"
    );
    let mut valley = story.parse::<Story>().unwrap().begin(&Simulator).unwrap();
    valley.run_until(valley.now() + Time::minutes(30)).unwrap();
    let mut ids: Vec<RecordId> = Vec::new();
    for reader in readers {
        ids.clear();
        while ids.len() < records {
            let list = List {
                kind: Kind::Sighting,
                after: ids.last().copied(),
                limit: MAX_RESULTS / 4,
                window: None,
                camp: None,
            };
            let Reply::Listing(page) = ask(&mut valley, reader, Request::List(list)) else { panic!("no page") };
            assert!(!page.records.is_empty());
            ids.extend(page.records.iter().map(|view| view.id));
        }
    }
    valley.run_until(valley.now() + Time::minutes(60)).unwrap();
    let mut reads_back = |reader, id| {
        let edit = Edit { set: [("place".into(), json!("Mill"))].into(), ..Edit::default() };
        ask(&mut valley, reader, Request::Edit(id, edit));
        match ask(&mut valley, reader, Request::Read(id)) {
            Reply::Reading(Reading::Whole(view)) if view.version.updates == 2 => true,
            Reply::Reading(Reading::UnavailableHere { own_edits: Some(_), .. }) => false,
            other => panic!("{reader} answers {other:?}"),
        }
    };
    readers.iter().map(|reader| ids.iter().step_by(100).filter(|&&id| reads_back(reader, id)).count()).collect()
}

#[test]
fn a_handheld_keeps_the_last_eight_thousand_records_that_it_showed() {
    assert_eq!(readable("s0 h0 h1 h2", 8500, &["h2"]), [8192_usize.div_ceil(100)]);
}

#[test]
fn a_crowded_handheld_hub_holds_the_reader_who_crowds_it_to_an_even_share() {
    let kept = readable("h0 h1 h2 h3 h4 h5 h6 h7", 7000, &["h3", "h4", "h5", "h6", "h7"]);
    assert_eq!(kept[..4], [70; 4]);
    assert_eq!(kept[4], (32_768_usize / 8).div_ceil(100));
}
