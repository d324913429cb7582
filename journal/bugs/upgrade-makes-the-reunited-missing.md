# An upgrade made the reunited missing

Status: fixed

**How it showed.** A list with placeholders made a second report of each person.
An earlier fix to the importer caused it, and an independent test of that fix found it.

**Cause.** Placeholders and formats are now read differently, so the rows no longer had the keys and digests that release 0.2.0 stored.

**Fix.** The file is also read as release 0.2.0 read it (`Sheet::literal`), and a row that was stored so is no news. Such a file takes a second pass over its rows, which was not timed.

**Test.** None in this repository covers lists of people. It was checked with the program of 0.2.0.
