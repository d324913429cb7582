# A timer showed a write without what it depended on

Status: fixed

**How it showed.** An independent test on plain processes found that a shelter showed a phone's edit beside the status "dead", without the correction to "alive" that the phone had shown, a day after a flood or a week after one laptop was wiped.

**Cause.** A hub gave up on missing updates after a while, and placed the writes that waited for them.

**Fix.** No lapse of time places a write. Searches, lists and `status` say how many writes are held back, and whose news they wait for (`hub/unshown.rs`). A person at a shelter can list them and write them again, with `floodline held-back --write-again`. The timer now only tells a handheld that it may carry on, which writes its own held-back writes again.

**Cost.** A write whose past is gone stays unshown until a person rules.

**Test.** The story `no-timer-shows-a-write-without-its-past` in `crates/lab/tests/stories/mended`, and `a_shelters_ruling_shows_a_held_back_amount_and_it_counts_once_when_its_past_turns_up` in `crates/lab/tests/lab/carrying_on.rs`. The story `lasting-write-outlives-its-past` had expected the timer, and now expects the write to be held back.
