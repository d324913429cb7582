# A guest's disputed death was shown as certain

Status: fixed

**How it showed.** An independent test of the clients imported one list that said "went home", and another that said "deceased". The search, the totals and the export gave a death.

**Cause.** The desk took any concurrent note of a death for the only status.

**Fix.** `noted_statuses` gives one status for each concurrent note.

**Test.** `lists_that_disagree_on_a_death_are_a_dispute` in `crates/lab/tests/desk/doubtful_cells.rs`.
