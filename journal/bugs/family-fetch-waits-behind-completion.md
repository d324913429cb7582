# A family's fetch waits behind the shelters' own asks

Status: open

**How it showed.** In a long simulated run, over 9,000 texts were asked for at once, and at most 4% of them by people. How much that delayed people's fetches
was not measured.

**Cause.** `Completion::review` in `crates/replica/src/districts/completion.rs` asks just as a person does. An ask does not say who wants the text, so
`answers_for` offers all answers in the order of their ids.

**Fix.** None has been tried.

**Test.** The repository has no test for this. The story of [the blocked road](answers-meet-head-on.md) has such a load, but no fetch by a person.
