# An ended search gave a protected woman's place with no warning

Status: fixed

**How it showed.** The mark was on a linked sighting. It was found by an independent test of casework at the desk.

**Cause.** The page worked this out by itself, from one entry.

**Fix.** Every card takes its warning from `cautions`.

**Test.** `an_ended_search_warns_of_a_mark_on_a_linked_entry` in `crates/lab/tests/desk/latest.rs`.
