# Two numbered bodies became one

Status: fixed

**How it showed.** The second was "already here", and both tags were lost. It was found by an independent test of imported files.

**Cause.** Each importer dropped the cells that it took to be redundant: any number under `id`, a part of a name that the given
name repeated, and any heading that PFIF lacks.

**Fix.** A cell that nothing uses becomes a note by default. Only a short number can be a row's number, and a remark says so. A
name's parts are matched against a whole name once each. Person Finder's unknown columns get a remark. People who were imported
earlier are still found by their earlier key.

**Cost.** A row of people has three keys to look up.

**Test.** `every_filled_cell_is_stored_or_has_a_remark` in `crates/lab/tests/desk/misread.rs`.
