# "Second name" became a note

Status: fixed

**How it showed.** Grace Wanjiru became "Grace", and was not found. It was found by an independent test of imported files.

**Cause.** Ties for optional columns were ignored, a given name silenced the question about the name, and any group was stripped
unless a list of words had it.

**Fix.** Ties are asked about, and so are unused columns that may hold names. A group is stripped only if the name shares it or it
is known to mean nothing, so an unknown word leads to a question.

**Cost.** Some files now need `--column`.

**Test.** `a_doubt_about_a_column_is_asked_about` in `crates/lab/tests/desk/misread.rs`.
