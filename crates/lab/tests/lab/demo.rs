//! The demonstration, as a person would use it.

use std::time::{Duration, Instant};

use floodline_api::{Create, Kind, Reply, Request, Search, Stage};
use floodline_client::Client;
use floodline_lab::demo::{Control, Demo, Hold, Options};
use floodline_lab::{Processes, find_program};

fn until(what: &str, mut met: impl FnMut() -> bool) {
    let began = Instant::now();
    while !met() {
        assert!(began.elapsed() < Duration::from_secs(240), "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn with_districts_its_sighting_crosses_the_border_as_a_core_and_is_opened_there() {
    let host = Processes::new(&find_program().unwrap(), &std::env::temp_dir(), false).unwrap();
    let options = Options { port: 0, speed: 10_000.0, districts: true, ..Options::default() };
    let demo = Demo::start(host, options, |_| {}).unwrap();
    until("every shelter finds it", || demo.scene().followed.is_some_and(|it| it.found_at.len() == 4 && it.opened));
    let story = demo.scene().story;
    assert!(story.iter().any(|line| line.text.contains("has it as a core")), "{story:#?}");
}

#[test]
fn with_a_headquarters_its_sighting_needs_no_vehicle_and_the_vehicles_need_no_headquarters() {
    let host = Processes::new(&find_program().unwrap(), &std::env::temp_dir(), false).unwrap();
    let options = Options { port: 0, speed: 1.0, headquarters: true, ..Options::default() };
    let demo = Demo::start(host, options, |_| {}).unwrap();
    let stop_vehicles = |stopped| {
        demo.scene().vehicles.into_iter().for_each(|it| demo.control(Control::Stop { vehicle: it.name, stopped }))
    };
    stop_vehicles(true);
    demo.control(Control::Speed { speed: 10_000.0 });
    until("the linked shelter finds it", || demo.scene().followed.is_some_and(|it| it.found_at == ["quarry-laptop"]));
    demo.control(Control::Destroy { device: "headquarters".into() });
    stop_vehicles(false);
    until("every shelter finds it", || demo.scene().followed.is_some_and(|it| it.found_at.len() == 4 && it.opened));
    let story = demo.scene().story;
    assert!(story.iter().any(|line| line.text.contains("up a link to the headquarters")), "{story:#?}");
}

#[test]
fn its_sighting_outlives_the_writers_phone_and_a_persons_own_crosses_too() {
    let host = Processes::new(&find_program().unwrap(), &std::env::temp_dir(), false).unwrap();
    let demo = Demo::start(host, Options { port: 0, speed: 3000.0, ..Options::default() }, |_| {}).unwrap();
    let device = |name: &str| demo.scene().devices.into_iter().find(|device| device.name == name).unwrap();
    let client = |name| Client::new(&device(name).url, &device(name).token);

    let fields = [("name".into(), "Luis Vega".into())].into();
    let sighting = Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None });
    let Ok(Reply::Written(written)) = client("weir-phone-1").ask(&sighting).unwrap().result else { panic!("refused") };

    until("the sighting is custodied", || demo.scene().followed.is_some_and(|it| it.stage >= Stage::Custodied));
    let writer = demo.scene().followed.unwrap().sighting.writer;
    demo.control(Control::Destroy { device: writer.clone() });
    until("the writer's process is gone", || client(&writer).ask(&Request::Status).is_err());
    until("the scene has caught up", || device(&writer).destroyed);
    until("every shelter finds it", || demo.scene().followed.is_some_and(|it| it.found_at.len() == 4 && it.opened));
    assert_eq!(device(&writer).holds, Hold::Nothing);

    let search = Request::Search(Search { name: "Luis Vega".into(), limit: 20, send_out: false, ..Search::default() });
    until("the far shelter finds the person's sighting", || {
        let result = client("quarry-laptop").ask(&search).unwrap().result;
        matches!(result, Ok(Reply::Found(found)) if found.hits.iter().any(|hit| hit.record == written.record))
    });
}
