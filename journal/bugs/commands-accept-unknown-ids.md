# `release` and `check-out` of unknown ids exited 0, and a long item was listed as blank

Status: fixed

**How it showed.** Each command reported success, or showed nothing, where the person had made a mistake or a value was left out.
It was found by an independent test of the API and the command line.

**Cause.** Neither command looked for what it was given, and a list printed nothing for a pending value.

**Fix.** Both refuse, and a list says that the record must be read for such a value.

**Test.** `unknown_ids_are_not_released_or_checked_out` and `a_search_and_a_list_say_what_they_leave_out` in
`crates/cli/tests/cli/edits.rs`.
