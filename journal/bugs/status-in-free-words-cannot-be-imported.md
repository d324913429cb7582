# A row whose status has free words cannot be imported

Status: fixed

**How it showed.** A review of the importer found that "Died of cholera" left its row out, so the death was not recorded unless somebody edited the file. An independent test found that "Moved 12" checked a guest out.

**Cause.** The importer refused what it did not wholly understand, and had no way to take an answer. Any number passed for part of a date.

**Fix.** The desk and `--means` take a meaning for each such cell. The note then has the plain word, with the cell beside it. A number must be part of a date or a time. The good rows are still imported meanwhile, so that one odd cell does not hold up a roster.

**Test.** `the_command_asks_what_a_status_in_free_words_means` and `the_desk_asks_what_a_status_in_free_words_means` in `crates/lab/tests/desk/answers.rs`.
