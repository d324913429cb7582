//! A history that follows only some of the records is judged as the full one is.

use floodline_check::{Clause, History, judge};
use floodline_lab::{Simulator, Story};

/// A phone outruns the news that it has seen, and edits records of its new camp, which it cannot be sent yet.
fn posted_phone() -> Story {
    let each = |line: &str| String::from_iter((0..8).map(|n| line.replace('#', &n.to_string()) + "\nwait 1m\n"));
    let story = format!(
        "camp a1 s0 h4 h1 h0
        camp b1 s1 h2 h3
        camp a2 s2
        camp a3 s3
        alone t0 t1
        district north a1 a2 a3 t1
        district south b1
        border t0
        route t0 a1 b1
        route t1 a1 a2 a3
        existing h0 stock supply quantity=100
        wait 1m
        edit h1 stock quantity+=5
        {}
        expect h0 shows stock quantity 105
        move h0 b1
        wait 5m
        {}
        wait 5m
        {}
        heal",
        each("create h2 r# supply quantity=100"),
        each("edit h0 r# quantity+=1"),
        each("expect h0 own-edits r#"),
    );
    story.parse().unwrap()
}

fn broken(history: &History) -> Vec<Clause> {
    judge(history).violated().map(|(clause, _)| clause).collect()
}

#[test]
fn a_sample_keeps_the_past_that_a_posted_phone_waits_for() {
    let (story, mut false_alarms) = (posted_phone(), 0);
    for one_record_in in 1..=4 {
        let (mut history, surprises) = story.record(one_record_in, &Simulator).unwrap();
        assert_eq!((broken(&history), surprises), (vec![], vec![]), "one record in {one_record_in}");
        history.unsampled = Default::default();
        false_alarms += usize::from(broken(&history) == [Clause::OwnWrites]);
    }
    assert!(false_alarms > 0, "no sample hid what the phone waited for");
}
