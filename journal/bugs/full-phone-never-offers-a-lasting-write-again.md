# A full phone kept the only copy of a lasting write, and never offered it again

Status: fixed

**How it showed.** Hostile world 121001305, with `--tiny-disks`, broke `Remade` on a build during this work. A full phone is on its own. The fleet's only laptop is wiped, and the other holders of one of the phone's lasting writes are lost. After 12 passes of a truck, only the phone had that write.

**Cause.** A full hub trusts any holder that has pledged a write, and here one was a phone that nobody knew to be lost. The hub gave up that trust after 12 hours of news with no shelter's receipt, but only for writes that had no mark yet.

**Fix.** It does so for every write (`round_up`, in `crates/replica/src/hub/evidence.rs`). With that one change, the world passes on the build where it failed.

**Test.** `a_full_hub_asks_again_for_a_lasting_write_that_no_shelter_has_any_more` in the same file, which fails without the fix.
