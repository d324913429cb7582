//! The digest by which a commit proves that it changes no behaviour.

use floodline_lab::scenario::Recipe;
use floodline_lab::{DigestingSimulator, Settings, Story, Time, Valley};

fn digests(name: &str) -> Vec<(String, u64)> {
    let story = format!("camp north s0 h0\ncamp south s1\nwait 1m\ncreate h0 r0 sighting name={name}\nwait 1m");
    let host = DigestingSimulator::default();
    story.parse::<Story>().unwrap().play(&host).unwrap();
    host.by_device()
}

#[test]
fn one_changed_letter_changes_the_digests_of_the_devices_that_it_reaches() {
    let (first, second) = (digests("Ana_Ruiz"), digests("Ana_Ruis"));
    assert_eq!(first, digests("Ana_Ruiz"));
    let changed = first.iter().zip(&second).filter(|(first, second)| first != second);
    assert_eq!(Vec::from_iter(changed.map(|((device, _), _)| device)), ["s0", "h0"]);
}

#[test]
fn the_digest_does_not_depend_on_the_number_of_threads() {
    let scenario = Recipe::default().scenario("brook");
    let total = |threads| {
        let host = DigestingSimulator::default();
        let mut valley = Valley::new(&scenario, &host, Settings { threads, ..Settings::default() }).unwrap();
        valley.run_until(Time::hours(12)).unwrap();
        host.total()
    };
    assert_eq!(total(1), total(4));
}
