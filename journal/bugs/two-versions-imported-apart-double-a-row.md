# Two versions of a file that are imported apart double a row

Status: open

**How it showed.** Two shelters imported two versions of one file while apart, and a row that differed was listed twice. It was
among the known issues of 0.2.0.

**Cause.** Only equal rows were twins.

**Fix so far.** A stock whose counts differ, and a guest of known age whose beds differ, are listed once, with a dispute. Rows that
differ in their notes are still listed twice, because the entry that is kept cannot show the other's notes.

**Test.** `two_versions_of_a_file_that_are_imported_apart_give_one_stock` in `crates/lab/tests/desk/twin_stock.rs` and
`two_versions_of_a_roster_that_are_imported_apart_give_one_guest` in `crates/lab/tests/desk/twins.rs` pass.
`known_bug_two_versions_of_a_roster_whose_notes_differ_give_one_guest`, beside the second, shows the rest.
