# A version of a sheet that was skipped undoes a later one

Status: fixed

**How it showed.** In an independent test of the fixes to imports, three versions of a roster with no dates were imported in the order 1, 3, 2. The second put back a bed that the third had changed, with a remark and an exit code of 0.

**Cause.** Version 2 has never been imported, and has a row that version 3 was the first to bring here. It is the same, byte for byte, as a version 4 in which the guest has moved back.

**First attempt.** In part. [Remembering every row](older-copy-undoes-a-later-one.md) mends every older file that has been imported before. The command and the page now also send the file's age. A row from a file that was saved a minute or more before a version of the same sheet that changed the same guest or supply may add, but is left out if it would replace anything. At first any sheet's time counted, and an independent test found a new dose refused because of a list of beds. Another sheet's time now counts only for a value that it was the first to bring.

What remains is an old version that has since been saved, downloaded or copied so as to get a new time, or whose later version left that row as the first had it, which stores nothing. In the first case nothing that reaches the desk differs from a version 4, so no rule can be right for both. Refusing both would refuse each ordinary list in which a guest changes beds. The row is applied, and the remark gives the value that it replaced.

**Cost.** A row is left out by name, but for [the notes that another sheet adds](older-row-loses-its-notes.md). A later sheet whose file has an earlier time must be saved again before it loads.

**Fix.** [Imports no longer guess](../imports-that-do-not-guess.md). File times are no longer used. A cell that has been imported before is not applied again, and any other stands beside the present value unless its row is provably later.

**Test.** `a_version_that_was_skipped_does_not_undo_a_later_one`, in `crates/desk/src/exchange/sheets/tests.rs`.
