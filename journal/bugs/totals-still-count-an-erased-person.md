# The totals still count an erased person

Status: open

**How it showed.** A shelter with two missing people and one dead had shown its totals. One of the missing and the dead person were then erased. The list of the missing lost its entry, but `people-totals.csv` still said two missing and one dead. After a restart it said one and none.

**Cause.** This is from reading the code. On `Changes::Erasures`, `Counter::take` in `crates/desk/src/tally/mod.rs` begins a sweep, but keeps what it has counted. The sweep corrects only the records that are listed, and an erased record is not.

**Fix.** None has been tried. An erasure could begin with an empty `Counter`.

**Test.** The outside case `erasure-leaves-the-totals`, in [this patch](../attempts/outside-cases-erasure.patch), fails. No Rust test covers it.
