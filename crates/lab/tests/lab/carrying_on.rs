//! A handheld has shown updates that are then lost from every log. It never goes back on them by itself, and when a
//! person tells it to carry on, what it alone still had reaches the shelters.

use std::collections::BTreeMap;

use floodline_api::{
    Create, Edit, Kind, List, Reading, RecordView, Refusal, Reply, Request, Search, Status, StrandedWrite,
};
use floodline_lab::scenario::{Event, Fault, FaultKind, Op};
use floodline_lab::{Host, Processes, Simulator, Story, Time, Valley, find_program};
use serde_json::{Value, json};

mod last_copies;
mod lost_history;

struct Played(Valley);

impl Played {
    /// The story's contacts go on after that hour.
    fn until(hour: i64, story: &str) -> Self {
        Self::on(&Simulator, hour, story)
    }

    fn on(host: &dyn Host, hour: i64, story: &str) -> Self {
        let mut played = Self(story.parse::<Story>().unwrap().begin(host).unwrap());
        played.wait(Time::minutes(60 * hour));
        played
    }

    fn wait(&mut self, span: Time) {
        self.0.run_until(self.0.now() + span).unwrap();
    }

    fn ask(&mut self, device: &str, request: Request) -> Result<Reply, Refusal> {
        self.0.ask(self.0.device(device).unwrap(), request).unwrap().unwrap().result
    }

    fn status(&mut self, device: &str) -> Status {
        let Ok(Reply::Status(status)) = self.ask(device, Request::Status) else { panic!("no status") };
        *status
    }

    fn read(&mut self, device: &str, label: &str) -> RecordView {
        match self.ask(device, Request::Read(self.0.record(label).unwrap())) {
            Ok(Reply::Reading(Reading::Whole(view) | Reading::Partial(view))) => view,
            other => panic!("{device} answers {other:?} for {label}"),
        }
    }

    fn values(&mut self, device: &str, label: &str, field: &str) -> Value {
        self.read(device, label).fields.remove(field).into_iter().flatten().map(|value| value.value).collect()
    }

    fn edit(&mut self, device: &str, label: &str, edit: Edit) {
        self.ask(device, Request::Edit(self.0.record(label).unwrap(), edit)).unwrap();
    }

    fn finds(&mut self, device: &str, name: &str) -> bool {
        let found = self.ask(
            device,
            Request::Search(Search { name: name.into(), limit: 20, send_out: false, ..Search::default() }),
        );
        matches!(found, Ok(Reply::Found(found)) if found.hits.iter().any(|hit| hit.name == name && hit.summary.is_some()))
    }
}

#[test]
fn a_phone_that_is_switched_off_each_night_is_told_that_what_it_showed_is_lost() {
    let mut valley = Played::until(
        72,
        "camp north s0 h0 h1 h2 h3 h4
         camp south s1 h5 h6
         camp east s2
         camp west s3
         alone t0
         wait 1m
         create h4 ana person name=Ana_Ruiz status=missing
         wait 1m
         round
         edit s0 ana status=found
         wait 5s
         read h4 ana
         wait 5s
         lose s0
         lose h0
         lose h1
         declare-lost s1 s0
         declare-lost s1 h0
         declare-lost s1 h1
         move h4 south
         repeat 4
         crash h4 6h
         wait 7h
         round
         wait 10h
         round
         end
         wait 6h",
    );
    assert!(valley.status("h4").has_shown_lost);
}

#[test]
fn a_drowned_laptops_edit_is_kept_and_then_written_again_on_real_processes() {
    let processes = Processes::new(&find_program().unwrap(), &std::env::temp_dir(), false).unwrap();
    let mut valley = Played::on(
        &processes,
        72,
        "camp north s0 h0 h1 h2 h3 h4
         camp south s1
         camp east s2
         camp west s3
         alone t0
         wait 1m
         create h4 ana person name=Ana_Ruiz status=missing place=Mill
         create h4 rice supply quantity=100
         wait 1m
         pass t0 north
         pass t0 south
         edit s0 ana status=found text=~900 -place
         edit s1 ana status=seen
         wait 5s
         read h4 ana
         wait 5s
         lose s0
         lose h0
         lose h1
         declare-lost s1 s0
         declare-lost s1 h0
         declare-lost s1 h1
         create s2 mei person name=Mei_Lin
         repeat 4
         heal
         end",
    );
    assert_eq!(valley.values("s2", "ana", "status"), json!(["seen"]));
    assert_eq!(valley.values("h4", "ana", "status"), json!(["found", "seen"]));
    assert!(valley.status("h4").has_shown_lost && !valley.finds("h4", "Mei Lin"));
    // Its neighbour was shown nothing of the kind.
    assert!(!valley.status("h3").has_shown_lost && valley.finds("h3", "Mei Lin"));
    assert!(matches!(valley.ask("h3", Request::CarryOn), Err(Refusal::Invalid(_))));

    let text = valley.values("h4", "ana", "text");
    assert_eq!(valley.ask("h4", Request::CarryOn), Ok(Reply::Done));
    valley.wait(Time::minutes(60 * 60));
    assert!(!valley.status("h4").has_shown_lost && valley.finds("h4", "Mei Lin"));
    assert_eq!(valley.values("s2", "ana", "status"), json!(["found", "seen"]));
    assert_eq!(valley.values("s2", "ana", "text"), text);
    assert_eq!(valley.values("s2", "ana", "place"), json!([]));
    for label in ["ana", "rice"] {
        assert_eq!(valley.read("h4", label).version, valley.read("s2", label).version);
    }
}

#[test]
fn a_lost_create_is_written_again_though_all_its_values_had_been_replaced() {
    let mut valley = Played::until(
        72,
        "camp north s0 h0 h1 h2 h3 h4
         camp south s1
         alone t0
         wait 1m
         pass t0 north
         pass t0 south
         create s0 hall roster place=Scool_hall
         wait 5s
         edit s0 hall place=School_hall guest/0=Bo_Chen
         wait 5s
         edit h4 hall guest/1=Ife_Okafor
         wait 10s
         lose s0
         lose h0
         lose h1
         declare-lost s1 s0
         declare-lost s1 h0
         declare-lost s1 h1
         repeat 4
         heal
         end",
    );
    assert_eq!(valley.ask("h4", Request::CarryOn), Ok(Reply::Done));
    valley.wait(Time::minutes(60 * 60));
    assert_eq!(valley.values("s1", "hall", "place"), json!(["School hall"]));
    for device in ["s1", "h4"] {
        assert_eq!(valley.read(device, "hall").kind, Some(Kind::Roster), "{device} has it with no kind");
    }
}

#[test]
fn a_writer_whose_lasting_report_is_lost_writes_it_again_and_goes_on_writing() {
    let mut valley = Played::until(
        216,
        "camp c0 s0 h0 h1
         alone t0 d0
         capacity 433KB h1
         existing h1 omar person name=Omar_Haddad status=missing text=~1919
         repeat 31
         create h1 bulk.$ sighting status=seen text=~30000
         end
         lose d0
         wipe h0 1s
         wipe s0 1s
         wipe t0 1s
         wait 15m
         pass t0 c0
         declare-lost s0 d0
         edit s0 omar status=seen
         repeat 8
         heal
         end",
    );
    assert!(!valley.finds("s0", "Omar Haddad"));
    assert!(valley.status("h1").has_shown_lost);
    let text = valley.values("h1", "omar", "text");

    assert_eq!(valley.ask("h1", Request::CarryOn), Ok(Reply::Done));
    valley.wait(Time::minutes(5));
    let fields = [("name".into(), json!("Mei Lin"))].into();
    valley.ask("h1", Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None })).unwrap();
    valley.wait(Time::minutes(24 * 60));
    assert!(valley.finds("s0", "Omar Haddad") && valley.finds("s0", "Mei Lin"));
    assert_eq!(valley.values("s0", "omar", "text"), text);
    assert_eq!(valley.read("s0", "omar").kind, Some(Kind::Person), "it has lost its kind with its create");
    assert_eq!(valley.read("h1", "omar").version, valley.read("s0", "omar").version);
    assert_eq!(valley.status("h1").stranded, 12);
}

/// By hour 72, `h3` and `h4` alone have the laptop's edits, and have been told so. `h4` is away from hour 76 to 85.
const TWO_SURVIVORS: &str = "
    camp north s0 h0 h1 h2 h3 h4
    camp south s1
    camp east s2
    camp west s3
    alone t0
    wait 1m
    create h4 ana person name=Ana_Ruiz status=missing
    create h4 rice supply unit=kg
    wait 1m
    edit h3 ana place=Mill
    wait 1m
    pass t0 north
    pass t0 south
    edit s0 ana status=found
    edit s0 rice quantity=100
    edit s1 rice quantity+=5
    wait 5s
    read h3 ana
    read h4 ana
    read h4 rice
    wait 5s
    lose s0
    lose h0
    lose h1
    declare-lost s1 s0
    declare-lost s1 h0
    declare-lost s1 h1
    repeat 2
    heal
    end
    move h4
    wait 10h
    move h4 north
    repeat 2
    heal
    end";

#[test]
fn a_lost_value_that_the_device_has_since_replaced_is_not_written_again() {
    for hour in [72, 80] {
        let mut valley = Played::until(hour, TWO_SURVIVORS);
        valley.edit("h4", "ana", Edit { set: [("status".into(), json!("reunited"))].into(), ..Edit::default() });
        assert_eq!(valley.ask("h4", Request::CarryOn), Ok(Reply::Done));
        valley.wait(Time::minutes(60 * 60));
        assert_eq!(valley.values("s2", "ana", "status"), json!(["reunited"]), "at hour {hour}");
    }
}

#[test]
fn an_amount_in_the_outbox_counts_once_beside_a_count_that_is_written_again() {
    for hour in [72, 80] {
        let mut valley = Played::until(hour, TWO_SURVIVORS);
        valley.edit("h4", "rice", Edit { add: [("quantity".into(), 7)].into(), ..Edit::default() });
        assert_eq!(valley.values("h4", "rice", "quantity"), json!([112]));
        assert_eq!(valley.ask("h4", Request::CarryOn), Ok(Reply::Done));
        valley.wait(Time::minutes(60 * 60));
        assert_eq!(valley.values("s2", "rice", "quantity"), json!([112]), "at hour {hour}");
    }
}

#[test]
fn the_second_survivor_to_carry_on_writes_nothing_twice() {
    let mut valley = Played::until(72, TWO_SURVIVORS);
    for device in ["h3", "h4"] {
        assert_eq!(valley.ask(device, Request::CarryOn), Ok(Reply::Done));
        valley.wait(Time::minutes(30 * 60));
    }
    assert_eq!(valley.values("s2", "ana", "status"), json!(["found"]));
}

#[test]
fn a_handheld_that_is_its_own_hub_carries_on() {
    let alone = "lose h1\nlose h2\nlose h3\ndeclare-lost s1 h2\ndeclare-lost s1 h3";
    let mut valley = Played::until(72, &TWO_SURVIVORS.replace("lose h1", alone));
    assert_eq!(valley.values("h4", "ana", "status"), json!(["found"]));
    assert_eq!(valley.ask("h4", Request::CarryOn), Ok(Reply::Done));
    valley.wait(Time::minutes(80 * 60));
    assert_eq!(valley.values("s2", "ana", "status"), json!(["found"]));
    assert_eq!(valley.read("h4", "ana").version, valley.read("s2", "ana").version);
}

#[test]
fn a_power_cut_while_carrying_on_costs_at_most_asking_again() {
    for after in (0..9).map(|power| Time::millis(8_i64.pow(power))) {
        let mut valley = Played::until(66, TWO_SURVIVORS);
        assert_eq!(valley.ask("h4", Request::CarryOn), Ok(Reply::Done));
        let (t, span) = (valley.0.now() + after, Time::seconds(1));
        valley.0.add_fault(Fault { t, device: "h4".into(), kind: FaultKind::Power, span }).unwrap();
        valley.wait(Time::minutes(30 * 60));
        if valley.status("h4").has_shown_lost {
            assert_eq!(valley.values("h4", "ana", "status"), json!(["found"]));
            assert_eq!(valley.ask("h4", Request::CarryOn), Ok(Reply::Done));
        }
        valley.wait(Time::minutes(40 * 60));
        assert_eq!(valley.values("s2", "ana", "status"), json!(["found"]), "cut after {after}");
        assert_eq!(valley.values("s2", "rice", "quantity"), json!([105]), "cut after {after}");
        assert_eq!(valley.read("h4", "ana").version, valley.read("s2", "ana").version, "cut after {after}");
    }
}

#[test]
fn a_writer_goes_on_writing_when_a_lost_report_had_overtaken_an_edit_in_its_outbox() {
    let mut valley = Played::until(
        216,
        "camp c0 s0 h0 h1 h2 h3 h4
         camp c1 s1
         camp c2 s2
         alone t0
         wait 1m
         create h3 ana person name=Ana_Ruiz
         wait 5s
         edit h4 ana text=~50000
         create h4 omar person name=Omar_Haddad
         wait 1m
         meet t0 c0 30s 20KB
         wait 2m
         pass t0 c1
         pass t0 c2
         pass t0 c0
         read h4 ana
         wait 10s
         lose h1
         wipe h0 1s
         wipe t0 1s
         wipe s0 1s
         wipe s1 1s
         wipe s2 1s
         wait 15m
         declare-lost s0 h1
         repeat 8
         heal
         end",
    );
    assert_eq!(valley.ask("h4", Request::CarryOn), Ok(Reply::Done));
    valley.wait(Time::minutes(5));
    let fields = [("name".into(), json!("Mei Lin"))].into();
    valley.ask("h4", Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None })).unwrap();
    valley.wait(Time::minutes(24 * 60));
    assert!(valley.finds("s0", "Mei Lin") && valley.finds("s0", "Omar Haddad"));
}

/// As `TWO_SURVIVORS`, with amounts. `h3` has shown only the first that is lost, and `h4` both.
const LOST_AMOUNTS: &str = "
    camp north s0 h0 h1 h2 h3 h4
    camp south s1
    camp east s2
    camp west s3
    alone t0
    wait 1m
    create h4 rice supply quantity=100
    wait 1m
    edit h3 rice unit=kg
    wait 1m
    read h4 rice
    pass t0 north
    pass t0 south
    edit s0 rice quantity+=-30
    wait 5s
    read h3 rice
    wait 5s
    move h3
    edit s0 rice quantity+=-7
    edit s1 rice quantity+=500
    wait 5s
    read h4 rice
    wait 5s
    lose s0
    lose h0
    lose h1
    move h3 north
    declare-lost s1 s0
    declare-lost s1 h0
    declare-lost s1 h1
    repeat 4
    heal
    end";

#[test]
fn lost_amounts_are_written_again_and_count_once_whoever_carries_on_first() {
    for (devices, minutes_between) in [(["h3", "h4"], 0), (["h3", "h4"], 600), (["h4", "h3"], 600)] {
        let mut valley = Played::until(72, LOST_AMOUNTS);
        assert_eq!(valley.values("s2", "rice", "quantity"), json!([600]));
        for device in devices {
            assert_eq!(valley.ask(device, Request::CarryOn), Ok(Reply::Done));
            valley.wait(Time::minutes(minutes_between));
        }
        valley.wait(Time::minutes(40 * 60));
        for device in ["s2", "h3", "h4"] {
            assert_eq!(valley.values(device, "rice", "quantity"), json!([563]), "at {device}, after {devices:?}");
        }
    }
}

#[test]
fn two_survivors_that_carry_on_at_once_show_a_value_once() {
    let mut valley = Played::until(72, TWO_SURVIVORS);
    for device in ["h3", "h4"] {
        valley
            .0
            .add_event(Event {
                t: valley.0.now() + Time(1),
                device: device.into(),
                op: Op::Ask(Box::new(Request::CarryOn)),
            })
            .unwrap();
    }
    valley.wait(Time::minutes(30 * 60));
    assert_eq!(valley.values("s2", "ana", "status"), json!(["found"]));

    let seen = valley.read("s2", "ana").fields["status"].iter().filter_map(|value| value.by).collect();
    let set = [("status".into(), json!("reunited"))].into();
    valley.edit("s2", "ana", Edit { set, seen: Some(seen), ..Edit::default() });
    assert_eq!(valley.values("s2", "ana", "status"), json!(["reunited"]));
}

#[test]
fn a_shelters_ruling_shows_a_held_back_amount_and_it_counts_once_when_its_past_turns_up() {
    let mut valley = Played::until(
        1,
        "camp north s0 h0 h1 h2
         camp south s1
         alone t0
         wait 1m
         create s0 rice supply quantity=100
         wait 1m
         pass t0 north
         pass t0 south
         edit s0 rice place=Hall
         wait 5s
         read h2 rice
         wait 5s
         move h2 south
         wait 2m
         edit h2 rice quantity+=-30 unit=kg
         wait 2h
         heal",
    );
    let held = valley.status("s1").held_back.expect("the edit waits for the laptop's");
    assert_eq!((held.writes, held.waits_for), (1, vec!["s0".to_string()]));
    assert_eq!(valley.values("s1", "rice", "quantity"), json!([100]));
    assert_eq!(valley.ask("h2", Request::HeldBack { from: 0 }), Err(Refusal::NotAShelter));

    let Ok(Reply::Stranded(page)) = valley.ask("s1", Request::HeldBack { from: 0 }) else { panic!("no list") };
    for write in page.writes {
        valley.ask("s1", write.into_request(&Default::default())).unwrap();
    }
    valley.wait(Time::minutes(1));
    assert_eq!(valley.values("s1", "rice", "quantity"), json!([70]));
    assert_eq!(valley.status("s1").held_back, None);

    valley.wait(Time::minutes(36 * 60));
    for device in ["s0", "s1", "h2"] {
        assert_eq!(valley.read(device, "rice").version.updates, 4, "at {device}");
        assert_eq!(valley.values(device, "rice", "quantity"), json!([70]), "at {device}");
        assert_eq!(valley.values(device, "rice", "unit"), json!(["kg"]), "at {device}");
    }
}

#[test]
fn amounts_that_came_with_a_new_records_first_refresh_are_written_again() {
    let story = LOST_AMOUNTS.replacen("read h4 rice\n", "", 1).replace("wait 1m\n    edit h3", "wait 1s\n    edit h3");
    let mut valley = Played::until(72, &story);
    assert_eq!(valley.ask("h4", Request::CarryOn), Ok(Reply::Done));
    valley.wait(Time::minutes(40 * 60));
    assert_eq!(valley.values("s2", "rice", "quantity"), json!([563]));
}

#[test]
fn a_count_whose_lost_amounts_are_known_only_as_a_sum_is_restored() {
    let story = LOST_AMOUNTS.replace("edit h3 rice unit=kg", "");
    let mut valley = Played::until(72, &story.replace("read h3 rice", "edit h3 rice unit=kg"));
    assert_eq!(valley.ask("h3", Request::CarryOn), Ok(Reply::Done));
    valley.wait(Time::minutes(40 * 60));
    assert_eq!(valley.values("s2", "rice", "quantity"), json!([570]));
}

#[test]
fn a_count_that_was_lowered_and_cleared_by_lost_edits_does_not_come_back_undisputed() {
    let mut valley = Played::until(
        72,
        "camp north s0 h0 h1 h2 h3 h4
         camp south s1
         alone t0
         wait 1m
         create h4 hall roster place=Hall quantity=100
         wait 1m
         pass t0 north
         pass t0 south
         edit s0 hall quantity+=-10
         wait 5s
         edit s0 hall -quantity
         wait 5s
         read h4 hall
         wait 5s
         lose s0
         lose h0
         lose h1
         declare-lost s1 s0
         declare-lost s1 h0
         declare-lost s1 h1
         repeat 4
         heal
         end",
    );
    assert_eq!(valley.values("h4", "hall", "quantity"), json!([]));
    assert_eq!(valley.ask("h4", Request::CarryOn), Ok(Reply::Done));
    valley.wait(Time::minutes(60 * 60));
    for device in ["s1", "h4"] {
        let values = valley.read(device, "hall").fields.remove("quantity").unwrap_or_default();
        assert!(values.is_empty() || values.iter().any(|it| it.removed), "{device} shows the first count undisputed");
    }
}

/// `h2` has shown the edits of `s0` that no vehicle has carried, and has walked south. What it writes is held back there.
const AHEAD_OF_THE_TRUCK: &str = "
    camp north s0 h0 h1 h2
    camp south s1 h3
    camp east s2
    alone t0
    wait 1m
    create s0 rice supply quantity=100
    create s0 ana person name=Ana_Ruiz status=alive withheld=yes
    wait 1m
    pass t0 north
    pass t0 south
    edit s0 rice quantity+=-60
    wait 5s
    read h2 rice
    read h2 ana
    wait 5s
    move h2 south
    wait 2m
    WRITES
    wait 2h
    heal";

impl Played {
    fn holding_back(writes: &str) -> Self {
        Self::until(1, &AHEAD_OF_THE_TRUCK.replace("WRITES", writes))
    }

    fn held_back(&mut self, shelter: &str) -> Vec<StrandedWrite> {
        let Ok(Reply::Stranded(page)) = self.ask(shelter, Request::HeldBack { from: 0 }) else { panic!("no list") };
        page.writes
    }

    /// Has a shelter write again the one write that it holds back.
    fn rule(&mut self, shelter: &str) -> Result<Reply, Refusal> {
        let [write] = self.held_back(shelter).try_into().expect("one write is held back");
        self.ask(shelter, write.into_request(&Default::default()))
    }
}

#[test]
fn a_mark_is_listed_while_its_write_is_held_back_and_its_stand_in_names_the_original() {
    let mut valley = Played::holding_back("edit h2 ana withheld=again");
    let names = |valley: &mut Played| match valley.ask("s1", Request::Marks { known: None }) {
        Ok(Reply::Marks(marks)) => marks.held_back.into_iter().flat_map(|marked| marked.names).collect::<Vec<_>>(),
        other => panic!("{other:?}"),
    };
    assert_eq!(names(&mut valley), ["Ana Ruiz"]);
    let original = valley.held_back("s1")[0].update;
    valley.rule("s1").unwrap();
    valley.wait(Time::minutes(1));
    assert!(names(&mut valley).is_empty());
    assert_eq!(valley.read("s1", "ana").fields["withheld"][0].stands_for, Some(original));
}

#[test]
fn a_mark_that_is_held_back_covers_a_former_name() {
    let story = AHEAD_OF_THE_TRUCK.replace("withheld=yes", "\n edit s0 ana name=Wanda_Kowal");
    let mut valley = Played::until(1, &story.replace("WRITES", "edit h2 ana withheld=yes"));
    let Ok(Reply::Marks(marks)) = valley.ask("s1", Request::Marks { known: None }) else { panic!("no marks") };
    assert_eq!(Vec::from_iter(&marks.held_back[0].names), ["Ana Ruiz", "Wanda Kowal"]);
}

#[test]
fn a_ruling_refuses_a_stocktake_that_absorbed_a_missing_amount() {
    let mut valley = Played::holding_back("edit h2 rice quantity=30");
    assert!(matches!(valley.rule("s1"), Err(Refusal::Invalid(why)) if why.contains("count again")));
    assert!(valley.status("s1").held_back.is_some());
    valley.wait(Time::minutes(36 * 60));
    assert_eq!(valley.values("s1", "rice", "quantity"), json!([30]));
}

#[test]
fn a_value_that_was_written_again_and_replaced_does_not_come_back_with_its_original() {
    let mut valley = Played::holding_back("edit h2 ana status=missing");
    valley.rule("s1").unwrap();
    valley.edit("s1", "ana", Edit { set: [("status".into(), json!("reunited"))].into(), ..Edit::default() });
    valley.wait(Time::minutes(36 * 60));
    for device in ["s0", "s1", "h2"] {
        assert_eq!(valley.read(device, "ana").version.updates, 4, "at {device}");
        assert_eq!(valley.values(device, "ana", "status"), json!(["reunited"]), "at {device}");
        assert!(valley.read(device, "ana").fields.keys().all(|name| !name.contains(char::is_control)));
    }
}

#[test]
fn a_ruling_gives_a_handhelds_write_no_more_say_than_it_had() {
    for (revocation, is_revoked) in [("", false), ("wait 2m\nrevoke s1 h2", true)] {
        let mut valley = Played::holding_back(&format!("edit h2 ana status=dead -withheld\n{revocation}"));
        assert_eq!(valley.held_back("s1")[0].revoked, is_revoked);
        valley.rule("s1").unwrap();
        let ana = valley.read("s1", "ana");
        let [status] = &ana.fields["status"][..] else { panic!("{ana:?}") };
        assert_eq!((&status.value, status.by_shelter, status.revoked), (&json!("dead"), false, is_revoked));
        assert!(!ana.withheld.is_empty(), "the mark is lifted");
    }
}

#[test]
fn an_edit_with_a_marker_is_refused_unless_it_is_a_true_copy_of_a_held_back_edit() {
    let mut valley = Played::holding_back("edit h2 ana status=missing");
    let [held] = valley.held_back("s1").try_into().expect("one write is held back");
    let (ana, again) = (held.record, held.again);
    let rice = valley.read("s1", "rice");
    let shown = rice.fields["quantity"][0].by.unwrap();
    let weir = ("place".to_owned(), json!("Weir"));
    let unrelated = [weir.clone(), (format!("again/{shown}"), json!({"at": 0}))].into();
    let forgeries = [
        ("s1", ana, Edit { set: unrelated, ..Edit::default() }),
        ("s1", ana, Edit { set: again.set.clone().into_iter().chain([weir]).collect(), ..again.clone() }),
        ("s1", ana, Edit { unset: vec!["name".into()], ..again.clone() }),
        ("s1", ana, Edit { seen: Some(vec![shown]), ..again.clone() }),
        ("s1", shown, again.clone()),
        ("s1", shown, Edit { unset: vec![format!("again/{}", held.update)], ..Edit::default() }),
        ("s1", shown, Edit { add: [(format!("again/{}", held.update), 1)].into(), ..Edit::default() }),
        ("h3", ana, again.clone()),
    ];
    for (device, record, edit) in forgeries {
        let answer = valley.ask(device, Request::Edit(record, edit.clone()));
        assert!(
            matches!(&answer, Err(Refusal::Invalid(why)) if why.contains("unchanged copy")),
            "{edit:?}: {answer:?}"
        );
    }
    valley.ask("s1", Request::Edit(ana, again.clone())).unwrap();

    // A retry is still answered once the original has been shown.
    valley.wait(Time::minutes(36 * 60));
    assert!(valley.held_back("s1").is_empty());
    assert!(matches!(valley.ask("s1", Request::Edit(ana, again)), Ok(Reply::Written(written)) if written.retried));
}

#[test]
fn another_handhelds_marker_is_no_ruling() {
    let mut valley = Played::holding_back("create h2 bo person name=Bo_Chen");
    let fields =
        [("name".into(), json!("Zed Nobody")), (format!("again/{}", valley.held_back("s1")[0].update), json!(1))];
    let forgery = Create { kind: Kind::Sighting, about: None, fields: fields.into(), key: None };
    assert!(matches!(valley.ask("h3", Request::Create(forgery)), Err(Refusal::Invalid(_))));
    valley.wait(Time::minutes(1));
    assert!(!valley.finds("s1", "Zed Nobody") && valley.status("s1").held_back.is_some());
    assert_eq!(valley.held_back("s1")[0].written_again, None);
}

impl Played {
    /// Has a shelter write again all that it holds back.
    fn rule_on_all(&mut self, shelter: &str) {
        let mut renamed = BTreeMap::new();
        for write in self.held_back(shelter) {
            let old = write.update;
            let Ok(Reply::Written(new)) = self.ask(shelter, write.into_request(&renamed)) else { panic!("refused") };
            renamed.insert(old, new.update);
        }
    }

    fn count_listed(&mut self, device: &str, kind: Kind) -> usize {
        match self.ask(device, Request::List(List { kind, after: None, limit: 20, window: None, camp: None })) {
            Ok(Reply::Listing(listing)) => listing.records.len(),
            other => panic!("{device} answers {other:?}"),
        }
    }
}

const HELD_BACK_AT_TWO_SHELTERS: &str = "wait 2m\npass t0 south\npass t0 east\nmove h2 east";

#[test]
fn two_shelters_that_rule_on_one_create_make_one_record() {
    let mut valley = Played::holding_back(&format!("create h2 bo person name=Bo_Chen\n{HELD_BACK_AT_TWO_SHELTERS}"));
    let reports = ["s1", "s2"].map(|shelter| match valley.rule(shelter) {
        Ok(Reply::Written(written)) => written.record,
        other => panic!("{shelter} answers {other:?}"),
    });
    assert_eq!(reports[0], reports[1], "each shelter's ruling made a report of its own");
}

#[test]
fn a_delivery_that_two_shelters_write_again_counts_once_whether_or_not_its_past_turns_up() {
    let writes = "create h2 oil supply quantity=50 unit=l\nedit h2 oil quantity+=-5 unit=litres";
    for flood in ["", "lose s0\nlose h0\nlose h1"] {
        let mut valley = Played::holding_back(&format!("{writes}\n{flood}\n{HELD_BACK_AT_TWO_SHELTERS}"));
        for shelter in ["s1", "s2"] {
            valley.rule_on_all(shelter);
            assert_eq!(valley.values(shelter, "oil", "quantity"), json!([45]), "at {shelter}");
            assert_eq!(valley.count_listed(shelter, Kind::Supply), 2);
        }
        valley.wait(Time::minutes(1));
        for device in ["h3", "s2"] {
            valley.edit(device, "oil", Edit { add: [("quantity".into(), -10)].into(), ..Edit::default() });
        }
        valley.wait(Time::minutes(36 * 60));
        for device in ["s1", "s2", "h3"] {
            let oil = valley.read(device, "oil");
            assert_eq!((oil.kind, oil.version.updates), (Some(Kind::Supply), if flood.is_empty() { 8 } else { 6 }));
            assert_eq!(valley.values(device, "oil", "quantity"), json!([25]), "at {device}");
            assert_eq!(valley.values(device, "oil", "unit"), json!(["litres"]), "at {device}");
            assert_eq!(valley.count_listed(device, Kind::Supply), 2, "at {device}");
        }
    }
}

#[test]
fn a_write_about_a_record_that_was_written_again_does_not_wait_for_its_lost_create() {
    let mut valley = Played::holding_back("create h2 bo person name=Bo_Chen withheld=false\nlose s0\nlose h0\nlose h1");
    valley.rule("s1").unwrap();
    valley.wait(Time::minutes(1));
    let bo = valley.read("h3", "bo");
    assert!(bo.withheld.is_empty() && bo.is_create(bo.fields["name"][0].by.unwrap()));

    // A hub that has all that the phone has shown can place its write, whatever else the phone's last hub had.
    let fields = [("name".into(), json!("Bo Chan"))].into();
    valley.ask("h3", Request::Create(Create { kind: Kind::Sighting, about: Some(bo.id), fields, key: None })).unwrap();
    valley.wait(Time::minutes(36 * 60));
    assert!(valley.finds("s2", "Bo Chan") && valley.finds("s2", "Bo Chen"));
}

#[test]
fn a_ruling_refuses_a_stocktake_that_would_absorb_a_later_amount_in_place_of_a_missing_one() {
    let mut valley = Played::holding_back("edit h2 rice quantity=30\nedit s1 rice quantity+=-60");
    assert!(matches!(valley.rule("s1"), Err(Refusal::Invalid(why)) if why.contains("count again")));
    valley.wait(Time::minutes(36 * 60));
    assert_eq!(valley.values("s1", "rice", "quantity"), json!([-30]));
}

#[test]
fn a_link_between_records_that_are_written_again_still_holds() {
    let mut valley = Played::holding_back(
        "create h2 bo person name=Bo_Chen\ncreate h2 seen sighting name=Bob_Chan\nlose s0\nlose h0\nlose h1",
    );
    let [bo, seen] = ["bo", "seen"].map(|label| valley.0.record(label).unwrap());
    valley.edit("h2", "seen", Edit { set: [(format!("same/{bo}"), json!(true))].into(), ..Edit::default() });
    valley.wait(Time::minutes(1));
    valley.rule_on_all("s1");
    assert_eq!(valley.values("s1", "seen", &format!("same/{bo}")), json!([true]));
    assert_eq!((valley.read("s1", "bo").kind, valley.read("s1", "seen").id), (Some(Kind::Person), seen));
}

#[test]
fn a_ruling_writes_a_correction_after_what_it_corrects() {
    let story = "camp north s0 h0 h1 h2 h3
        camp south s1
        alone t0
        wait 1m
        create s0 ana person name=Ana_Ruiz status=missing
        wait 1m
        pass t0 north
        pass t0 south
        edit s0 ana place=Mill
        wait 5s
        edit FIRST ana status=injured
        wait 5s
        edit SECOND ana status=reunited
        wait 5s
        move h2 south
        move h3 south
        lose s0
        lose h0
        lose h1
        wait 2h";
    for (first, second) in [("h2", "h3"), ("h3", "h2")] {
        let mut valley = Played::until(1, &story.replace("FIRST", first).replace("SECOND", second));
        assert_eq!(valley.held_back("s1").len(), 2);
        valley.rule_on_all("s1");
        assert_eq!(valley.values("s1", "ana", "status"), json!(["reunited"]), "{first} wrote first");
    }
}

fn adding(field: &str, amount: i64) -> Edit {
    Edit { add: [(field.into(), amount)].into(), ..Edit::default() }
}

fn unsetting(field: &str) -> Edit {
    Edit { unset: vec![field.into()], ..Edit::default() }
}

#[test]
fn amounts_that_follow_an_unset_and_cancel_show_as_zero_once_they_are_written_again() {
    let mut valley = Played::holding_back("edit h2 ana meals=3");
    for edit in [unsetting("meals"), adding("meals", 5), adding("meals", -5)] {
        valley.edit("h2", "ana", edit);
    }
    valley.wait(Time::minutes(1));
    valley.rule_on_all("s1");
    assert_eq!(valley.values("s1", "ana", "meals"), json!([0]));
    valley.wait(Time::minutes(36 * 60));
    for device in ["s0", "s1", "h2"] {
        assert_eq!(valley.values(device, "ana", "meals"), json!([0]), "at {device}");
    }
}

#[test]
fn an_unset_that_is_written_again_absorbs_no_amount_that_its_writer_had_not_seen() {
    let mut valley = Played::holding_back("wait 1s");
    valley.edit("h2", "ana", unsetting("meals"));
    valley.edit("s1", "ana", adding("meals", 5));
    valley.wait(Time::minutes(1));
    valley.rule("s1").unwrap();
    assert_eq!(valley.values("s1", "ana", "meals"), json!([5]));
}

#[test]
fn a_ruling_refuses_a_count_in_any_record_if_it_absorbed_amounts_that_cancel_and_one_is_missing() {
    let story = AHEAD_OF_THE_TRUCK
        .replacen("pass t0 north", "edit s0 ana meals+=10\nwait 5s\npass t0 north", 1)
        .replace("edit s0 rice quantity+=-60", "edit s0 ana meals+=-10")
        .replace("WRITES", "edit h2 rice item=rice");
    for later in [None, Some(-10)] {
        let mut valley = Played::until(1, &story);
        valley.rule("s1").unwrap();
        valley.edit("h2", "ana", Edit { set: [("meals".into(), json!(80))].into(), ..Edit::default() });
        later.into_iter().for_each(|amount| valley.edit("s1", "ana", adding("meals", amount)));
        valley.wait(Time::minutes(1));
        let ruled = valley.held_back("s1").pop().unwrap().into_request(&Default::default());
        let ruled = valley.ask("s1", ruled);
        assert!(matches!(&ruled, Err(Refusal::Invalid(why)) if why.contains("count again")), "{later:?}: {ruled:?}");
    }
}

#[test]
fn lost_amounts_that_followed_an_unset_and_cancel_show_as_zero_after_carrying_on() {
    let story = LOST_AMOUNTS
        .replace("edit h3 rice unit=kg", "edit h3 rice unit=kg\nwait 10m")
        .replace("edit s0 rice quantity+=-30", "edit s0 rice sacks+=5\nedit s0 rice sacks+=-5");
    let mut valley = Played::until(0, &story);
    valley.wait(Time::minutes(5));
    valley.edit("h3", "rice", unsetting("sacks"));
    valley.wait(Time::minutes(72 * 60));
    assert_eq!(["s2", "h3"].map(|device| valley.values(device, "rice", "sacks")), [json!([]), json!([0])]);
    assert_eq!(valley.ask("h3", Request::CarryOn), Ok(Reply::Done));
    valley.wait(Time::minutes(40 * 60));
    assert_eq!(["s2", "h3"].map(|device| valley.values(device, "rice", "sacks")), [json!([0]), json!([0])]);
}
