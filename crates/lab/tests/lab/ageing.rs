//! Days of restarts and busy records.

use floodline_lab::Settings;
use floodline_lab::ageing::Ageing;

#[test]
fn a_busy_record_does_not_grow_with_its_edits() {
    let mut days = Vec::new();
    let ageing = Ageing { camps: 4, handhelds_a_camp: 4, days: 10, edits: 1500, handheld_bytes: None };
    ageing.play(&Settings::default(), |day| days.push(day)).unwrap();
    let (early, last) = (&days[1], &days[9]);
    assert!(last.shelter_summaries > 3 * early.shelter_summaries, "the edits did not arrive: {days:?}");
    assert!((1..1000).contains(&last.busy_record), "{days:?}");
    assert!(last.member_metadata > 0 && last.keeper_metadata > 0, "{days:?}");
}

#[test]
fn what_a_handheld_keeps_about_the_fleet_levels_off() {
    let mut days = Vec::new();
    let ageing = Ageing { camps: 5, handhelds_a_camp: 8, days: 70, edits: 0, handheld_bytes: Some(500_000) };
    ageing.play(&Settings::default(), |day| days.push(day)).unwrap();
    let most = |from: usize| {
        days[from..from + 14].iter().map(|day| day.keeper_metadata.max(day.member_metadata)).max().unwrap()
    };
    let (growing, level, later) = (most(0), most(28), most(56));
    assert!(later - level.min(later) < growing / 2, "{growing}, {level} and {later} bytes");
}
