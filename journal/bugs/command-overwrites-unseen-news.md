# `edit` replaced news without a word

Status: fixed

**How it showed.** "Alive" arrived between `read` and `edit`, and was replaced by "dead" unseen. It was found by an independent
test of the API and the command line.

**Cause.** The command did not print what the reply listed as replaced.

**Fix.** It prints each value that it replaced, with its writer, and each that it left standing.

**Test.** `an_edit_says_what_it_replaced_and_what_it_left` in `crates/cli/tests/cli/edits.rs`.
