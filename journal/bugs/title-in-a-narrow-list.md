# A title in a list of one or two columns becomes a person

Status: open, partly fixed

**How it showed.** It was a documented limit.

**Cause.** A title was known only by being shorter than the other rows.

**Options.** Doubting a row after a blank line would leave out the first member of each household in a list that separates them so. Doubting words that the lexicon of names lacks would leave out most real names. Neither was built.

**Fix.** A lone name is asked about if it is one of a few in capitals, or has only the words of a title. "North Bank" among "Ana Ruiz" and "Jill Banks" cannot be told from a name by the file alone. "Moved to home" is now asked about too, since that may be a care home or a slip.

**Test.** `a_lone_title_in_a_narrow_list_is_asked_about` in `crates/lab/tests/desk/doubtful_cells.rs`. `known_bug_a_title_that_is_written_like_the_names_beside_it_is_no_person`, beside it, is expected to fail.
