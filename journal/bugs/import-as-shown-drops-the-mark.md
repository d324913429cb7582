# "Import as shown" dropped a mark of "do not disclose"

Status: fixed

**How it showed.** The plan showed a guest as marked, and the kiosk gave her place. It was found by an independent test of the
desk.

**Cause.** One column could have two uses, and the form was built from a list that kept only the last. A row was known again only
by its interpreted cells.

**Fix.** The plan, the form and the import share `Sheet::positions`. A row's mark also has a digest of its raw cells. A row that
has it is that guest if only part of the name differs, and is asked about otherwise, because another choice of columns may be
meant for a second person on the row. Changing the file's key instead would have made every earlier import unknown.

**Cost.** A mark grows by up to 11 characters. Older marks are still read.

**Test.** `import_as_shown_reads_the_file_as_its_plan_did` in `crates/lab/tests/desk/misread.rs`.
