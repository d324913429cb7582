# "Not them" could not be undone, and "reunited" did not always end a search

Status: fixed

**How it showed.** A rejected sighting under another name vanished from both pages. A family that two desks had called
reunited was still waiting. Undoing "reunited" did not restart the search. It was found by an independent test of the
documents' claims.

**Cause.** Rejected entries were found only by name. The standing search expected exactly one value, and was then
deleted.

**Fix.** A page lists every entry that its own links name. Equal statuses count as one. A search rests while its report
says "reunited".

**Cost.** A resting search keeps its row, and one read in each round.

**Test.** `an_answer_to_a_report_is_found_from_it_under_any_name_and_its_rejection_can_be_undone` in
`crates/lab/tests/desk/telling.rs`; `a_search_ends_when_two_desks_say_reunited_and_goes_on_if_that_is_taken_back` in
`crates/lab/tests/desk/telling.rs`.
