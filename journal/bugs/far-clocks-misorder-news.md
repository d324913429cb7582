# Clocks that are over 14 hours apart misordered news

Status: fixed

**How it showed.** A laptop that was two days fast logged "Alive", another then logged "Injured", and the first was given as the latest news. A phone that was two days slow hid its own "Injured" in the same way.

**Cause.** The desk believed two devices' clocks whenever their times differed by more than 14 hours. The two records are the same as those of true clocks, so no reader could tell.

**Fix.** Devices measure each other's clocks when they link, and one whose clock is disputed announces which of its writes are in doubt. [The design](../time-estimate.md) has the options, and [the manual](../../docs/clocks.md#limits) has what it still misses.

**Test.** `a_clock_that_is_two_days_fast_does_not_outrank_later_news` in `crates/lab/tests/desk/backdated.rs`, and `a_camp_that_has_never_met_a_slow_clock_does_not_let_it_hide_an_injury` in `crates/lab/tests/desk/clocks.rs`.
