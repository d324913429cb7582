# A text was offered only once on a link that stayed up

Status: fixed

**How it showed.** An independent tester, a model, showed it in three ways, on links to a headquarters. A laptop with an unsealed write never got the text of a segment that came down then. A headquarters with an unsealed write never got the text that came up. And a parked truck that had carried an answer for another camp got no answer to its own `fetch` of that record.

**Cause.** A sender never repeats an offer unless it is invited to. In the first two, the segment was still waiting for a seal, so its bundle was declined as useless, and nothing invited it again. In the third, a new ask reset the list of offers only on a thin link.

**Fix.** A receiver remembers the bundles that it declined before its log had their summaries, and invites offers afresh once it has those and lacks a bundle. A new ask on any link lets the sender offer its answers again (`sync/bodies.rs`).

**Cost.** Some offers are repeated, at a few bytes each. The first part needs the receiver to be upgraded, and the second the sender.

**Test.** `a_text_that_was_declined_while_its_segment_waited_for_a_seal_is_offered_again_on_the_same_link` in `crates/replica/src/headquarters/tests.rs`, and `an_answer_that_a_relay_has_carried_and_dropped_is_offered_again_on_the_same_link_when_it_is_asked_for` in `bodies/relay_tests.rs`.
