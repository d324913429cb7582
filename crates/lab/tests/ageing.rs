//! Days of restarts and busy records.

use floodline_lab::Settings;
use floodline_lab::ageing::Ageing;

#[test]
fn a_busy_record_does_not_grow_with_its_edits() {
    let mut days = Vec::new();
    let ageing = Ageing { camps: 4, handhelds_a_camp: 4, days: 10, edits: 1500 };
    ageing.play(&Settings::default(), |day| days.push(day)).unwrap();
    let (early, last) = (&days[1], &days[9]);
    assert!(last.shelter_summaries > 3 * early.shelter_summaries, "the edits did not arrive: {days:?}");
    assert!((1..1000).contains(&last.busy_record), "{days:?}");
    assert!(last.member_metadata > 0 && last.keeper_metadata > 0, "{days:?}");
}
