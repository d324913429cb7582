# A phone replaced a whole segment in transit by its core

Status: fixed

**How it showed.** `floodline-lab hostile --districts --harsh --from 83060031 --seeds 1` broke `Eviction` 31 times.

**Cause.** A copy in transit is stored under its span. A core that came later overwrote the whole segment, while no shelter had that whole.

**Fix.** The whole segment stays.

**Cost.** None.

**Test.** `a_core_never_takes_the_place_of_its_whole_segment`, in `crates/lab/tests/lab/province.rs`, plays that world.
