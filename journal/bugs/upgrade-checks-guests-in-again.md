# An upgrade checked guests in again

Status: fixed

**How it showed.** A roster with "N/A" for middle names doubled its guests when it was imported again.
An earlier fix to the importer caused it, and an independent test of that fix found it.

**Cause.** Placeholders and formats are now read differently, so the rows no longer had the keys and digests that release 0.2.0 stored.

**Fix.** The file is also read as release 0.2.0 read it (`Sheet::literal`), and a row that was stored so is no news. Such a file takes a second pass over its rows, which was not timed.

**Test.** `a_file_that_was_read_literally_before_an_upgrade_is_no_news` in `crates/desk/src/exchange/sheets/tests.rs`.
