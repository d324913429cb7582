# The totals still count an erased person

Status: open, partly fixed

**How it showed.** A shelter with two missing people and one dead had shown its totals. One of the missing and the dead person were then erased. The list of the missing lost its entry, but `people-totals.csv` still said two missing and one dead. After a restart it said one and none.

**Cause.** This is from reading the code. On `Changes::Erasures`, `Counter::take` in `crates/desk/src/tally/mod.rs` begins a sweep, but keeps what it has counted. The sweep corrects only the records that are listed, and an erased record is not.

**Fix.** An erasure now begins the count again from nothing.

**What is left.** If the feed of changes overflows and skips the erasure, the counter only sweeps, as before. That is from reading the code, and has no test.

**Test.** `the_totals_of_a_running_shelter_stop_counting_an_erased_person`. The outside case `erasure-leaves-the-totals`, in [this patch](../attempts/outside-cases-erasure.patch), showed it.
