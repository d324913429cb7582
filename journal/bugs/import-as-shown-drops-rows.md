# "Import as shown" wrote fewer rows than its plan

Status: fixed

**How it showed.** The plan had four guests, and its button wrote one. It was found by an independent test of imported files.

**Cause.** The reader guessed the row of headings afresh each time, and counted cells that equalled an answer. The form answers
with column numbers, so a row of tick boxes won. Rows above the winner were taken for titles. Any two cells that began with `#`
made a row of hashtags.

**Fix.** The line of the headings is an answer, which the plan carries to the import. Numbers have no say in finding it or the
delimiter. If the chosen row or one above it could be data, the person is asked. A row of hashtags needs a known tag. Each row
that is passed over is quoted, and the reader and the importer both assert that the rows add up.

**Cost.** Some files now need `--headings`.

**Test.** `import_as_shown_reads_the_file_as_its_plan_did` in `crates/lab/tests/desk/misread.rs`, and the seeded test in
`crates/lab/tests/desk/random_tables.rs`.
