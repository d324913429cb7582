# A fast clock showed the dead as alive

Status: fixed

**How it showed.** With one laptop three hours fast, a sighting of a living man outranked the timed death that answered it. It was found by an independent test of casework at the desk.

**Cause.** A stated time was compared with another device's clock, with no margin.

**Fix.** The margin of 14 hours applies there too. No device's clock puts anything after a death of which its writer did not know.

**Attempts that failed.** We first let a clock order two deaths. The random test then found an earlier death hidden behind a later one that was itself contradicted. We also kept a status's label when its date was corrected, so an old answer outdated a death that now had a later date.

**Cost.** More people are shown with "It is not known which of these is the latest", until somebody logs an undated sighting from their page. How many more was not measured.

**Test.** `a_fast_clock_does_not_outrank_a_timed_death` in `crates/lab/tests/desk/latest.rs`. `crates/lab/tests/desk/random_casework.rs` plays random histories at three shelters.
