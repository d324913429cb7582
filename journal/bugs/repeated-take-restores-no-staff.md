# A repeated `take` restores no staff accounts

Status: fixed

**How it showed.** In an independent test of restores, a wiped laptop's first `take` met a read error. The second exited 0, and the desk had no accounts.

**Cause.** From reading the code: `DeskBackup::restore` in `crates/node/src/desk_backup.rs` notes the whole backup as absorbed, even when its private rows were
withheld.

**Fix.** The note says whether the whole backup was absorbed, or only its shared part. A later `take` restores the part that is lacking. It has no cost in format, since the note already had a value.

**Test.** `private_rows_that_were_withheld_are_restored_later_and_nothing_else_comes_back` in `crates/node/src/desk_backup.rs`.
