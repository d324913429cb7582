# Dividing a fleet strands an answer that is on the road

Status: fixed

**How it showed.** In an independent test of districts, a fleet was divided while a truck carried a fetched text. The text had not arrived after six daily round
trips.

**Cause.** From reading the code: a divided fleet demands a writer's proof, which the earlier answer lacks. `lacks_answer` in
`crates/replica/src/bodies/answers.rs` keeps its carrier from taking a copy that has one.

**Fix.** None was aimed at this bug, but the independent test passed when it was run once more. The likely reason is that a text with no proof is now
[checked against its digest](restore-drops-texts-from-before-the-division.md).

**Test.** The repository tests that change only for drives, and has no test of an answer on the road.
