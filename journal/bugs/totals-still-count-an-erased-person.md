# The totals still count an erased person

Status: fixed

**How it showed.** A shelter with two missing people and one dead had shown its totals. One of the missing and the dead person were then erased. The list of the missing lost its entry, but `people-totals.csv` still said two missing and one dead. After a restart it said one and none.

**Cause.** This is from reading the code. On `Changes::Erasures`, `Counter::take` in `crates/desk/src/tally/mod.rs` begins a sweep, but keeps what it has counted. The sweep corrects only the records that are listed, and an erased record is not.

**Fix.** An erasure begins the count again from nothing. So does a gap in the feed of changes, which may hide an erasure. The first fix had left that case out.

**Test.** `the_totals_of_a_running_shelter_stop_counting_an_erased_person`, and `nothing_stays_counted_after_an_erasure_or_a_gap_in_the_feed_that_may_hide_one`. The outside case `erasure-leaves-the-totals`, in [this patch](../attempts/outside-cases-erasure.patch), showed it.
