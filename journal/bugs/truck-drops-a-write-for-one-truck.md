# A truck drops a carried write once one other truck has it

Status: fixed

**How it showed.** An independent test on real processes gave a full truck the last copy of a sighting. It met a second truck, which was then lost, and the sighting reached no shelter.

**Cause.** `Transit::note_placed` took a position for custody.

**Fix.** The truck keeps the write, asks each peer whether it holds it, and gives it to each shelter that does not, until [the one rule for drops](../one-rule-for-drops.md) lets it go.

**Cost.** Such a write may be placed several times. This was not measured.

**Test.** `a_write_outlives_the_truck_that_placed_it_and_goes_once_three_other_devices_have_it`.
