# A partner keeps a marked person under the id of a report that had not arrived

Status: open

**How it showed.** An independent tester, a model, had an API client link another shelter's report to Kofi before that report had arrived. The PFIF feed gave a second person under the report's id, with Kofi's name and place. When Kofi was marked, that id got no placeholder. Release 0.3.0 does the same.

**Cause.** `case` in `crates/desk/src/exchange/pfif_out/mod.rs` passes over an entry that lacks its create, though such an entry goes out as a person once it is linked.

**What is left.** All of it, and no fix has been tried.

**Test.** `known_bug_a_mark_withdraws_a_report_that_was_linked_before_it_arrived` in `crates/lab/tests/desk/pfif_feed.rs` is expected to fail.
