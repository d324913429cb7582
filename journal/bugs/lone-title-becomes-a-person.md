# A lone title became a person, and the bed `#A/B` an error

Status: fixed

**How it showed.** We found the first while testing the importer, and an independent test of the desk found the second.

**Cause.** Only several lone cells were doubted. Any capitals with a slash after `#` were an error.

**Fix.** A lone first cell above much fuller rows is doubted, and so is a lone name with a digit. A lone title elsewhere cannot be told from a name, and is still imported. The short errors are an exact list.

**Cost.** A first row that truly has only a name can be left out, with a reason.

**Test.** `a_lone_title_is_no_person_and_a_bed_with_a_slash_is_no_error` in `crates/lab/tests/desk/doubtful_cells.rs`.
