# Namesakes exposed a protected person

Status: fixed

**How it showed.** Her next sighting was shown with its place once a namesake had been marked "Not them", a phone had
edited her report, or she had 2,000 namesakes. It was found by an independent test of the documents' claims.

**Cause.** Protection was judged for an unconfirmed group, from fields that anyone can edit, by a search that was cut
short.

**Fix.** Each entry is judged by itself, against an index that holds only marks and keeps their former names. Only a
shelter's verdict or correction narrows protection.

**Test.** `not_them_frees_only_the_namesake_of_whom_it_was_said` in `crates/lab/tests/desk/protecting.rs`;
`a_mark_is_found_behind_any_number_of_namesakes` in `crates/lab/tests/desk/protecting.rs`;
`nothing_that_a_handheld_writes_lifts_a_mark_or_hides_a_report` in `crates/lab/tests/desk/protecting.rs`.
