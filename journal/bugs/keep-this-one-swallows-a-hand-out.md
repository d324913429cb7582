# Settling a count absorbed a hand-out

Status: fixed

**How it showed.** Forty hand-outs from 5,000 left more than 4,960. It was found by an independent test of the desk.

**Cause.** The desk read the count and then set it. The write absorbed every amount that the device had by then,
including those that came in between.

**Fix.** An edit can `keep` one value of a count. The device works out the number from the same copy that the write is
made against.

**Test.** `settling_a_count_keeps_every_hand_out_that_is_made_meanwhile` in `crates/lab/tests/desk/telling.rs`.
