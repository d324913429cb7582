# A text did not come by the surviving side of a ring of thin links

Status: fixed

**How it showed.** The ask had gone by a shelter that then failed. Asking again did not help. It was found by an independent test of the links, on real processes.

**Cause.** An answer was never offered on a link by which its ask had left.

**Fix.** That optimisation is gone. Answers flood while their ask is up, as on other links.

**Cost.** Answers also cross links that lead away from the asker, within the same eighth of the rate. The bytes were not measured.

**Test.** `a_text_comes_round_a_ring_when_the_way_of_its_ask_has_failed` in `crates/replica/src/thin/fault_tests.rs`.
