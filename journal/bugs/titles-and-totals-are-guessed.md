# A title in the middle of a list becomes a person, and an item is passed over as a total

Status: fixed

**How it showed.** Independent tests of the importer found both. "Colgate Total" was passed over when its count equalled the sum of the rows above.

**Cause.** A row in doubt could only be imported, passed over, or refused until the file was edited.

**Fix.** Such rows are asked about, and `--means` or the desk says `data` or `skip`. The cost is a question about a person who has only a name, in a list whose other rows have three cells or more. In a list of one or two columns, a lone title still cannot be told from a person.

**Test.** `a_row_that_may_be_a_title_or_a_total_is_asked_about` in `crates/lab/tests/desk/answers.rs`.
