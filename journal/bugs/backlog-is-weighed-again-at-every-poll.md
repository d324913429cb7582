# A device with a backlog worked out its holders, answers and evictions again at every poll

Status: fixed

**How it showed.** An independent tester, a model, played valleys of 950 devices and more with camps that have no laptop. Several crawled after their last write, and their stacks were mostly in `answers_for`, `holders_at` and `evict`. In full camps of real processes, a hub verified and compressed a second copy again at each refusal.

**Cause.** Each of those answers was worked out from every bundle, ask or receipt, though only a few had changed. A new receipt also threw away the index of every lane that it touched.

**Fix.** Each is now kept, and is changed by the receipt, ask or body that bears on it. [The design](../work-that-follows-what-has-changed.md) lists them, each with its share of the profile, and says what a storm still spends its time on.

**Cost.** A device that evicts lists the bundles that it has yet to judge, and one that carries answers indexes the asks. A device that is offered second copies remembers the last 512, in about 50 KB.

**Test.** `a_bundle_that_lacks_holders_is_judged_again_only_when_a_receipt_speaks_of_it`, `a_receipt_has_no_lane_indexed_again_and_a_stream_that_nobody_holds_costs_no_memory`, `a_thousand_asks_are_looked_up_once_and_then_only_for_the_bodies_that_come_and_go` and `a_copy_that_keeps_coming_back_is_verified_and_compressed_once_unless_it_has_been_altered`.
