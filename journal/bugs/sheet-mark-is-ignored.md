# A sheet's "do not disclose" was ignored

Status: fixed

**How it showed.** The import exited with 0, and the kiosk gave the place. It was found by an independent test of the clients.

**Cause.** Any earlier mark stopped a row from setting one. "None" under `consent` was a blank. Person Finder's CSV had no such
columns. For people, the mark was part of the row's identity.

**Fix.** A request sets the mark unless an import has brought it before. Only a truly blank `consent` sets none. A row of Person
Finder's CSV that asks for the mark is left out. The mark is no part of a person's key.

**Test.** `a_new_request_for_the_mark_sets_it_and_an_old_one_does_not_undo_its_lifting` and
`no_way_of_writing_a_refusal_or_a_childs_age_puts_somebody_on_the_kiosk` in `crates/lab/tests/desk/stays.rs`.
