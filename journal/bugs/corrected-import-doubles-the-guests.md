# A file doubled its guests when its columns were chosen again

Status: fixed

**How it showed.** "Grace Banda" was joined by "Grace". It was found by an independent test of the desk.

**Cause and fix.** See [import-as-shown-drops-the-mark.md](import-as-shown-drops-the-mark.md).

**Test.** `a_file_that_is_imported_again_with_other_columns_doubles_nobody` in `crates/lab/tests/desk/misread.rs`.
