# A shelter asks only once for the rest of a record

Status: open

**How it showed.** In an independent test of custody, a record had a text in each of two districts, and the road between them closed for 15 days. Ten days after
it opened, the record was whole at no shelter.

**Cause.** From reading the code: `Completion::review` in `crates/replica/src/districts/completion.rs` forgets a record once it has asked, and
`FetchRequests::review` drops the ask after 14 days.

**Fix.** None has been tried.

**Test.** `crates/lab/tests/stories/open/edit-is-never-asked-for-again.story` is expected to fail. It passes if the road closes for three days.
