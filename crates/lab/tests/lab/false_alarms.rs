//! Histories that keep every promise when they are followed in full, and whose waits a sample could hide from the checker.

use floodline_check::judge;
use floodline_lab::{Simulator, Story};

const FLEET: &str = "camp north s0 h0 h1 h2 h3 h4\ncamp south s1 h5 h6\ncamp east s2\nalone t0";

fn assert_a_sample_passes_too(steps: &str) {
    let story: Story = format!("{FLEET}\n{steps}").parse().unwrap();
    for one_record_in in 1..=2 {
        let (history, surprises) = story.record(one_record_in, &Simulator).unwrap();
        assert!(surprises.is_empty(), "{surprises:?}");
        let broken: Vec<_> = judge(&history).violated().map(|(clause, _)| clause).collect();
        assert!(broken.is_empty(), "one record in {one_record_in} breaks {broken:?}");
    }
}

/// With h6's edit, the southern shelter has as many updates to the stock as h4 has shown, but not the same ones.
#[test]
fn a_sample_tells_apart_the_amounts_of_a_busy_count() {
    assert_a_sample_passes_too(
        "existing h3 stock supply quantity=100
        wait 1m
        repeat 8
        create h5 r$ supply quantity=100
        end
        edit h1 stock quantity+=5
        edit h6 stock quantity+=7
        wait 1m
        expect h4 shows stock quantity 105
        move h4 south
        wait 10m
        repeat 8
        edit h4 r$ quantity+=1
        end
        wait 5m
        repeat 8
        expect h4 own-edits r$
        end
        heal",
    );
}

/// Through the sighting, h4 depends on an edit of the stock, which it has never shown.
#[test]
fn a_sample_keeps_an_indirect_past() {
    assert_a_sample_passes_too(
        "seed 3
        existing h0 stock supply quantity=100
        wait 1m
        repeat 8
        create h5 r$ supply quantity=100
        end
        edit h1 stock quantity+=5
        wait 1m
        expect h3 shows stock quantity 105
        create h3 ana sighting name=Ana_Ruiz status=alive
        wait 1m
        expect h4 shows ana status alive
        move h3 south
        move h4 south
        wait 10m
        expect s1 holds-back
        repeat 8
        edit h4 r$ quantity+=1
        end
        wait 5m
        repeat 8
        expect h4 own-edits r$
        end
        heal",
    );
}
