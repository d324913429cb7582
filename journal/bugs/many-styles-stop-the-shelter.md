# A workbook with many styles stopped a shelter

Status: fixed

**How it showed.** Checking 147 KB aborted a shelter that had 1 GB. It was found by an independent test of imported files.

**Cause.** Only the unpacked size was bounded. Each five-byte style took far more memory, and a shared text was copied for each
cell before its length was checked.

**Fix.** The first pass over a workbook charges each style, string and merge to a budget. Texts are measured before they are
copied, and what is copied has a budget too. So has the number of notes, in CSV as well.

**Cost.** A file with over about two million notes must be split.

**Test.** `a_file_that_cannot_be_read_is_refused_in_its_own_words` in `crates/lab/tests/desk/misread.rs`.
