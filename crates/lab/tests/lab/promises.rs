//! The promises, held against fault stories, in the simulator and on real processes, and against hostile worlds.

use std::path::{Path, PathBuf};

use floodline_api::{DeviceId, Reply, Request, Stage};
use floodline_check::Clause;
use floodline_lab::hostile::Draw;
use floodline_lab::{Host, Processes, Simulator, Story, Time, find_program, hostile};
use rayon::prelude::*;

pub fn assert_ends_well(story: &str, host: &dyn Host) {
    let ending = story.parse::<Story>().unwrap().play(host).unwrap();
    assert!(ending.is_happy(), "{story}\n{ending}");
}

fn story(name: &str) -> String {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stories").join(name.replace('_', "-"));
    std::fs::read_to_string(file.with_extension("story")).unwrap()
}

/// The same story, with a chain of thin links through its camps' first shelters.
fn with_thin_links(story: &str) -> String {
    let mut lines = Vec::from_iter(story.lines().map(String::from));
    let camps = story.lines().filter_map(|line| line.strip_prefix("camp "));
    let shelters =
        Vec::from_iter(camps.filter_map(|camp| camp.split_whitespace().skip(1).find(|it| it.starts_with('s'))));
    let at = lines.iter().rposition(|line| line.starts_with("camp ")).unwrap() + 1;
    lines.splice(at..at, shelters.windows(2).map(|pair| format!("uplink {} {} 300B", pair[0], pair[1])));
    lines.join("\n")
}

macro_rules! stories {
    ($($name:ident)*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn simulated() {
                assert_ends_well(&story(stringify!($name)), &Simulator);
            }

            /// News comes sooner than the story's `expect` lines allow for, so only the promises are judged.
            #[test]
            fn over_thin_links() {
                let story = with_thin_links(&story(stringify!($name)));
                let ending = story.parse::<Story>().unwrap().play(&Simulator).unwrap();
                assert!(story.contains("uplink") && ending.verdict.passed(), "{story}\n{ending}");
            }

            #[test]
            fn on_real_processes() {
                let processes = Processes::new(&find_program().unwrap(), &std::env::temp_dir(), false).unwrap();
                assert_ends_well(&story(stringify!($name)), &processes);
            }
        }
    )*};
}

stories! {
    camp_destroyed
    concurrent_edits
    cut_off_camp_fills
    damaged_disks
    erased_person
    handheld_revoked
    only_current_bodies_spread
    only_relay_destroyed
    power_cuts
    receipts_forgotten
    relay_and_writer_destroyed
    shelter_rolled_back
    shelter_wiped
    shelters_declared_lost
    summary_outlives_body
    three_districts
    writer_and_laptop_destroyed
    writer_destroyed_far_from_a_laptop
    writer_forgotten
    wrong_clocks
}

pub fn stories_in(folder: &str) -> Vec<PathBuf> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stories").join(folder);
    let files = std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    files.filter(|file| file.extension().is_some_and(|extension| extension == "story")).collect()
}

/// Each of these shows a known issue, and must fail in the way that its first line states.
#[test]
fn known_bugs_fail_as_stated() {
    stories_in("open").par_iter().for_each(|file| {
        let story = std::fs::read_to_string(file).unwrap();
        let reason = story.lines().next().and_then(|line| line.strip_prefix("# fails: "));
        let reason = reason.unwrap_or_else(|| panic!("{file:?} must start with `# fails: REASON`"));
        let ending = story.parse::<Story>().unwrap().play(&Simulator).unwrap();
        assert!(!ending.is_happy(), "{file:?} now passes: move it to `mended`, and take it out of the known issues");
        assert!(ending.to_string().contains(reason), "{file:?} fails, but not with {reason:?}:\n{ending}");
    });
}

/// Each of these once broke a promise. The journal tells how.
#[test]
fn mended_bugs_stay_mended() {
    let files = stories_in("mended");
    assert!(!files.is_empty());
    files.par_iter().for_each(|file| assert_ends_well(&std::fs::read_to_string(file).unwrap(), &Simulator));
}

/// Naming all its unsettled writes to the hub once took one message, which was over the limit.
#[test]
fn a_second_laptop_rejoins_with_a_very_long_outbox() {
    let burst = |round| format!("repeat 1000\ncreate s1 r{round}.$ sighting status=seen\nwait 2ms\nend\nwait 5s\n");
    let story = format!(
        "radio 100MB
         camp north s0 s1 h0
         camp south s2
         wait 1m
         {}
         crash s1 1s
         wait 10s
         create s1 last sighting name=Ana_Ruiz
         wait 30s",
        (0..70).map(burst).collect::<String>()
    );
    // Judging so many writes would take minutes, so the laptop is only asked.
    let mut valley = story.parse::<Story>().unwrap().begin(&Simulator).unwrap();
    valley.run_until(Time::seconds(60 + 70 * 7 + 40)).unwrap();
    let last = valley.record("last").unwrap();
    let stage = valley.ask(DeviceId(2), Request::Stage(last)).unwrap().unwrap().result;
    assert_eq!(stage, Ok(Reply::Stage(Stage::Custodied)));
}

#[test]
fn cut_off_camp_fills_64mb() {
    assert_ends_well(&story("cut_off_camp_fills_64mb"), &Simulator);
}

#[test]
fn a_custodied_write_survives_any_two_losses_at_any_moment() {
    let devices = ["s0", "h0", "h1", "h2", "h3", "s1", "s2", "t0"];
    let steps = [
        "wait 1ms",
        "meet t0 north 30s 7.5MB",
        "wait 50ms",
        "wait 2m",
        "pass t0 south",
        "pass t0 east",
        "pass t0 north",
        "wait 2d",
    ];
    let pairs = devices.iter().enumerate().flat_map(|(at, a)| devices[at + 1..].iter().map(move |b| (a, b)));
    let cases: Vec<_> = pairs.flat_map(|pair| (0..=steps.len()).map(move |moment| (pair, moment))).collect();
    cases.into_par_iter().for_each(|((a, b), moment)| {
        let story = format!(
            "camp north s0 h0 h1 h2 h3
             camp south s1 h4
             camp east s2 h5
             camp west s3 h6
             alone t0 t1
             wait 1m
             create h3 r0 sighting name=Ana_Ruiz text=~2000
             wait 1s
             expect h3 custodied r0
             {}
             lose {a}
             lose {b}
             heal
             fetch s3 r0
             heal
             expect s3 finds Ana Ruiz
             expect s3 whole r0",
            steps[..moment].join("\n")
        );
        assert_ends_well(&story, &Simulator);
    });
}

/// In this world, a truncation takes every trace of the devices that a shelter had heard from.
#[test]
fn a_device_keeps_its_order_in_a_world_where_damage_erases_its_past() {
    let trial = hostile::trial(895..896, Draw::default(), || ()).unwrap();
    assert!(trial.failures.is_empty(), "{}", trial.verdict);
}

#[test]
fn hostile_worlds_keep_every_promise() {
    let trial = hostile::trial(0..2000, Draw::default(), || ()).unwrap();
    assert!(trial.failures.is_empty(), "{}\nseeds: {:?}", trial.verdict, trial.failures);
    // Only the worlds of `erasures.rs` have erasures.
    for &clause in Clause::ALL.iter().filter(|it| !matches!(it, Clause::Hidden | Clause::Destroyed)) {
        assert!(trial.verdict.cases(clause) > 0, "no world put {clause:?} to the test");
    }
}

#[test]
fn worlds_with_partial_range_keep_every_promise() {
    let trial = hostile::trial(0..250, Draw { patchy: true, ..Draw::default() }, || ()).unwrap();
    assert!(trial.failures.is_empty(), "{}\nseeds: {:?}", trial.verdict, trial.failures);
}

/// A parked drone's hub hangs; a revoked laptop is heard only through repeaters; and a repeater hangs in a full camp.
#[test]
fn devices_behind_a_hung_or_revoked_neighbour_are_reached() {
    for (seed, harm) in [(128_001_499, None), (128_010_491, None), (128_004_269, Some(hostile::Harm::TwoLosses))] {
        assert_ends_well(&hostile::world(seed, Draw { patchy: true, harm, ..Draw::default() }), &Simulator);
    }
}

#[test]
fn bursts_on_a_slow_radio_reach_three_disks_in_time() {
    let trial = hostile::trial(0..100, Draw { crowded_radio: true, ..Draw::default() }, || ()).unwrap();
    assert!(trial.failures.is_empty(), "{}\nseeds: {:?}", trial.verdict, trial.failures);
    assert!(trial.verdict.cases(Clause::ThreeDisks) > 0);
}

#[test]
fn a_burst_on_a_slow_radio_is_in_time_when_devices_also_fail() {
    let draw = Draw { crowded_radio: true, harm: Some(hostile::Harm::Passing), ..Draw::default() };
    let trial = hostile::trial(21_000..21_060, draw, || ()).unwrap();
    assert!(trial.failures.is_empty(), "{}", trial.verdict);
    for seed in [21_091, 21_130, 21_138, 21_163, 21_175, 21_217, 21_296] {
        assert_ends_well(&hostile::world(seed, draw), &Simulator);
    }
}

#[test]
fn a_burst_on_a_slow_radio_is_in_time_when_the_hub_changes_twice() {
    let draw = Draw { crowded_radio: true, harm: Some(hostile::Harm::Passing), ..Draw::default() };
    assert_ends_well(&hostile::world(21_238, draw), &Simulator);
}

/// No pass has room for the segments' pasts. Which row the damage takes depends on the seed.
#[test]
#[should_panic(expected = "Broken (Arrives)")]
fn known_bug_writes_stay_on_a_damaged_truck_when_their_camp_drowns_after_full_passes() {
    for seed in 0..150 {
        let story = format!(
            "seed {seed}
             camp north s0 h0 h1
             camp south s1 h2 h3
             camp east s2
             alone t0
             wait 1m
             create s0 long sighting text=~30000
             repeat 4
             create h0 a$ sighting name=Ana_Ruiz
             create t0 b$ sighting name=Mei_Lin
             create h1 c$ sighting name=Omar_Haddad
             wait 10s
             meet t0 north 30s 4KB
             wait 2m
             end
             lose s0
             lose h0
             lose h1
             flip t0 1s
             heal"
        );
        assert_ends_well(&story, &Simulator);
    }
}

#[test]
fn phones_with_many_waiting_writes_take_third_copies() {
    for seed in [90_007_808, 90_041_759, 98_014_080, 98_019_529] {
        assert_ends_well(&hostile::world(seed, Draw::default()), &Simulator);
    }
}

#[test]
fn a_hub_takes_a_parcel_from_members_that_never_hear_a_vehicle() {
    let draw = Draw { patchy: true, tiny_disks: true, ..Draw::default() };
    assert_ends_well(&hostile::world(120_025_025, draw), &Simulator);
}

#[test]
fn writes_are_marked_among_few_shelters_and_full_phones() {
    for seed in [90_078_516, 93_037_591, 97_044_874, 98_016_734] {
        assert_ends_well(&hostile::world(seed, Draw::default()), &Simulator);
    }
}

/// Each record that the phone tried to take back once began another day of waiting for all the others.
#[test]
fn a_repaired_phone_with_no_room_for_its_own_records_stops_catching_up() {
    [2_003_233, 2, 3].into_par_iter().for_each(|seed| {
        let world = hostile::world(2_003_233, Draw::default()).replace("seed 2003233", &format!("seed {seed}"));
        assert_ends_well(&world, &Simulator);
    });
}

/// It once failed with most keys, so the world is played with several.
#[test]
fn a_full_lone_phone_catches_up_after_a_restore() {
    (97_044_875..97_044_882).into_par_iter().for_each(|seed| {
        let world = hostile::world(97_044_874, Draw::default()).replace("seed 97044874", &format!("seed {seed}"));
        assert_ends_well(&world, &Simulator);
    });
}

/// The drone keeps writes whole that its log has no room for, so only its anchor says that it is their third holder.
/// Whether it comes to that depends on the keys, so the story is played with several.
#[test]
fn writes_are_marked_when_only_a_full_drones_anchor_names_their_third_copy() {
    let story = story("mended/small-drone-keeps-a-stale-subject");
    (1..=8).into_par_iter().for_each(|seed| assert_ends_well(&format!("seed {seed}\n{story}"), &Simulator));
}

#[test]
fn a_seed_replays_exactly() {
    let play = || hostile::verdict_on(&hostile::world(7, Draw::default())).unwrap().to_string();
    assert_eq!(play(), play());
}
