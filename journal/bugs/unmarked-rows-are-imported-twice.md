# Rows from before there were marks were imported twice

Status: fixed

**How it showed.** One camp had imported a file with `0d8df1a`. After an upgrade, another camp's import of it doubled the guests and
the stock. It was found by an independent test of upgrades.

**Cause.** A file with no `camp` was known to be another camp's only by its marks, which that release did not write.

**Fix.** Its guests are known by their fields' names. Its supplies left no trace, so a row that exactly equals another camp's unmarked
stock is left out until it has a `camp`, or `--namesakes new` is given.

**Test.** `rows_that_another_camp_imported_before_there_were_marks_are_not_added_again` in `crates/lab/tests/desk/stays.rs`.
