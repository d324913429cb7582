# A possible death in a row that was left out did not cover a later entry

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. A row said "Died of cholera", and was left out. An older sighting then arrived, and the kiosk called her safe.

**Cause.** Only a death that the importer understood got a stand-in.

**Fix.** Whatever would make an existing entry wait now gets one. Since that is many more rows, a stand-in names its row by keys, and is withdrawn when the row is imported after all. Without that, answering a question about a status would have left every such guest waiting. A possible title, and a row of a list that has no statuses at all, get a stand-in only for a known word, since a forgotten `--status` would otherwise write a record for every row.

**What the fix broke.** A second tester found three faults in its first form. A stand-in was withdrawn by making it expire, which also hid a death that staff had logged from its page, and one that another camp had put on it meanwhile. Withdrawal now clears only the stand-in's own wait, and searches leave it out only while it holds nothing else. A left-out row also brought back an erased person as a stand-in. A stand-in now has an import key, and a left-out row is first looked up among the erased.

**Cost.** Each imported row takes one or two lookups of a key.

**Test.** `a_row_that_may_tell_of_a_death_covers_an_entry_that_comes_later` and `a_row_that_is_imported_after_all_leaves_no_stand_in` in `crates/lab/tests/desk/left_out_rows.rs`.
