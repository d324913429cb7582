# A phone in a new district cannot give out its own text

Status: open

**How it showed.** In an independent test of districts, a laptop waited 150 seconds for a text beside the phone that had written it, and still showed it.

**Cause.** From reading the code: `keep_as_answer` in `crates/replica/src/bodies/answers.rs` builds the writer's proof from the segment, and the new district
has only the edition.

**Fix.** None has been tried.

**Test.** `crates/lab/tests/stories/open/posted-writer-cannot-give-its-text.story` is expected to fail.
