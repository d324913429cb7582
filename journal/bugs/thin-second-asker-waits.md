# The second shelter to ask for a text waited half an hour

Status: fixed

**How it showed.** The thin link was idle meanwhile. It was found by an independent test of the links, on real processes.

**Cause.** An offer for the first asker overtook that one's ask, and was declined. Nothing is offered twice until the next tidying.

**Fix.** After an ask has crossed a thin link, answers are offered afresh. Other links hold offers back until the asks have gone, but a thin link may always have some waiting.

**Cost.** Offers are repeated. The bytes were not measured.

**Test.** `the_second_shelter_to_ask_for_a_text_gets_it_at_once` in `crates/replica/src/thin/fault_tests.rs`.
